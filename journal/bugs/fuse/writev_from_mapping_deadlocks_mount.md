# Concurrent writev calls from mappings deadlocked the mount

**Status:** fixed. No release had it.

**Found by:** model-run testing of the FUSE fixes for 0.4.0.

**Symptom:** All page reads of the mount blocked.

**Cause:** Every worker read a caller's buffers, whose page faults needed a worker.

**Fix:** The mount no longer reads a caller's memory.

**Cost:** [small_writev_not_atomic.md](small_writev_not_atomic.md) is open again.

**Test:** `tests/integration/test_file_writes.py`: `test_split_writev_is_written_from_its_requests_alone`, which fails if the
mount reads the caller's buffers.
