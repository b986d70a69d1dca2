# A short count hid a part that had been applied

**Status:** fixed.

**Found by:** model-run checking of client histories under faults.

**Symptom:** After a partition, a write loop appended one part twice, and no call failed.

**Cause:** The kernel turns the `EIO` of any part but the first into a short count.

**Fix:** A write is resent under its id until the outcome is known, unless its caller is seen in a `write` or `pwrite` of
exactly that size. A reproduction must therefore end the partition without waiting for the write.

**Cost:** Such a write blocks, uninterruptibly, for as long as the outage lasts. Every write now reads `/proc/TID/syscall`.
Not measured.

**Test:** `tests/fault/test_file_partitions.py`: `test_large_append_reports_every_part_that_ran`.
