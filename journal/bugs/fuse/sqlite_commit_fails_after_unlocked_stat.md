# Opening an SQLite connection failed another connection's commit

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount with SQLite. No release had it.

**Symptom:** With `mmap_size`, on a mount without a probe, a commit failed with `SQLITE_IOERR_FSYNC` if a connection was opened between
another mount's `VACUUM` and its insert.

**Cause:** Only a truncation that was applied under a file lock was exempt from the error, and `sqlite3_open` calls `stat` without one.

**Fix:** The mount [recognizes a database by SQLite's lock range](sqlite_commit_fails_without_probe.md) instead.

**Failed attempts:** None.

**Cost:** A store through a mapping of a database can be dropped without an error.

**Test:** `tests/integration/test_file_attribute_refresh.py`: `test_sqlite_gets_no_error_after_an_unobservable_truncation`.
