# A preempted writev wrote its data twice

**Status:** fixed. No release had it.

**Found by:** model-run testing of the FUSE fixes for 0.4.0.

**Symptom:** A `pwritev` of 3,000 bytes changed 5,560.

**Cause:** The mount completed a split `writev` from the caller's memory. If it timed out identifying the first part, it took
the second for the first.

**Fix:** The mount no longer reads a caller's memory. It waits without a timeout for the caller of a synchronous request to
sleep.

**Cost:** [small_writev_not_atomic.md](small_writev_not_atomic.md) is open again.

**Test:** `tests/integration/test_file_writes.py`: `test_split_writev_is_written_from_its_requests_alone`, which fails if the
mount reads the caller's buffers.
