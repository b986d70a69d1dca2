# `SEEK_DATA` reported a dirty mapped page as a hole

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** After a store through a shared mapping of a sparse file, `lseek(SEEK_DATA)` failed with `ENXIO`, so a sparse copy
through an open descriptor would omit the store. `cp` kept it, since an `open` writes the dirty pages back.

**Cause:** The kernel writes no page back before `FUSE_LSEEK`, and the owner knows only written data.

**Fix:** The mount first has the kernel write back and drop the pages of a file that may have stores.

**Failed attempts:** None.

**Cost:** `SEEK_DATA` and `SEEK_HOLE` empty the page cache of a mapped file that is open for reading and writing.

**Test:** `test_seek_data_and_seek_hole_count_dirty_pages_as_data` in `tests/integration/test_file_mappings.py`.
