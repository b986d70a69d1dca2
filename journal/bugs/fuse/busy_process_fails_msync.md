# A CPU-bound process stalled another one's `fstat` for 10 s, and failed its `msync`

**Status:** fixed.

**Found by:** model-run testing of the FUSE fixes. No release had the bug.

**Symptom:** A process calls `fstat` after another mount's truncation, and then computes without sleeping. The file grows, and a second
process opens and maps it. That one's `fstat` took 10 s, and its `msync` returned `EIO` although the store was written.

**Cause:** No [probe](../../decisions/file-attribute-probe.md) runs for the truncation of an unmapped file, so the first caller applied it.
`wait_for_truncating_callers` accepted only a sleep or an exit as evidence that this caller had finished dropping pages.

**Fix:** If the file could hold no store at the time of the reply, 20 ms of the caller's CPU time are evidence too. The page cache
is emptied before the first store, so the truncation needs microseconds, and a preempted thread accumulates no CPU time.

**Failed attempts:** Not waiting for such a caller was rejected: one that is preempted in the kernel would drop the later store.

**Cost:** That `fstat` waits once for those 20 ms. A kernel without `/proc/TID/schedstat` keeps the timeout and the error.

**Test:** `tests/integration/test_file_attribute_refresh.py`:
`test_msync_succeeds_beside_a_busy_process_that_applied_a_truncation_before_the_mapping`.
