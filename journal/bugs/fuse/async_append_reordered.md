# The parts of a large io_uring append were reordered

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** An append of 4 MiB succeeded with its parts of 1 MiB permuted.

**Cause:** With `FUSE_CAP_ASYNC_DIO` the kernel sends all parts at once, and each became an append of its own.

**Fix:** The mount clears that capability, so each part follows the previous one's reply, under the inode's lock.

**Cost:** `io_submit` on a mount is synchronous, so its queue depth is 1 per thread. `io_uring` still uses parallel workers.
Not measured.

**Test:** `tests/integration/test_file_writes.py`: `test_large_asynchronous_append_keeps_its_order`.
