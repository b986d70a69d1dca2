# A refused asynchronous write changed the file

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** An `io_uring` write failed with `EAGAIN` during a move, and most of it was in the file.

**Cause:** With `FUSE_CAP_ASYNC_DIO`, any part's error becomes that of the whole call.

**Fix:** The mount clears that capability, so a later part's refusal gives an exact short count.

**Cost:** `io_submit` on a mount is synchronous, so its queue depth is 1 per thread. `io_uring` still uses parallel workers.
Not measured.

**Test:** `tests/integration/test_file_writes.py`: `test_asynchronous_write_reports_the_parts_before_a_refusal`.
