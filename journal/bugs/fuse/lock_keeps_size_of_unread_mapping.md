# A locked mapping without cached pages gave SIGBUS for appended bytes

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** A program mapped more than the file's size, and touched no page. Another mount appended under `flock`. The program
took the lock, read the new bytes, and got SIGBUS. 0.3.0 had the bug.

**Cause:** `drop_outdated_pages` skipped a file without cached pages, so the lock did not raise the kernel's size. A page fault
beyond that size sends no request.

**Fix:** Every acquired lock fetches the size, since the mount is not told of a mapping.

**Failed attempts:** None.

**Cost:** One more round trip, without a disk write, for each acquired lock of a file without cached pages.

**Test:** `test_lock_extends_a_mapping_without_cached_pages` in `tests/integration/test_file_mappings.py`.
