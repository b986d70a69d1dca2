# 64 KiB of unreadable sectors kept a backfill from finishing

**Status:** fixed.

**Found by:** model-run testing of the store.

**Symptom:** The backfill and a drain never finished, and no damage was reported.

**Cause:** The search for the bad sectors waited 221 ms for the retries of each failed read, so it exceeded the pull's
timeout and restarted.

**Fix:** After 2 s the search returns at the next bad sector, with the prefix up to there. The store also remembers for 10
minutes which blocks have failed all retries, and reads those only once. For a disk that itself takes seconds for each failed
read, see [slow_read_error_blocks_backfill.md](slow_read_error_blocks_backfill.md).

**Cost:** None.

**Test:** `DiskErrorTest.AnUnreadableRangeIsReportedInBatchesOfBoundedTime`.
