# A reader consumed a mapping's writeback error

**Status:** fixed.

**Found by:** model-run testing of the FUSE fixes for 0.4.0.

**Symptom:** `close` succeeded although a store was lost, because another process had received the `EIO`.

**Cause:** The kernel's `close` tests one flag for the whole file, which any read or write clears.

**Fix:** The mount records the error for each read-write handle, and returns it from every `close` until an `fsync` or
`msync` of that handle succeeds.

**Cost:** The mount does not learn of a failed `msync`, so the `close` after one fails too.

**Test:** `tests/integration/test_file_mapping_conflicts.py`: `test_close_reports_a_conflict_that_a_reader_has_received`.
