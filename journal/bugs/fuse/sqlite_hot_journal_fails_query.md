# The rollback of a journal without page records failed an SQLite query

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount with SQLite. No release had it.

**Symptom:** With `mmap_size`, on a mount without a probe, one query failed with `SQLITE_IOERR_FSYNC` after another mount had shrunk and
extended the database, and its writer was killed after the journal's header.

**Cause:** Only an `fsync` that followed a `write` was exempt from the error, and that rollback writes nothing.

**Fix:** The mount [recognizes a database by SQLite's lock range](sqlite_commit_fails_without_probe.md) instead.

**Failed attempts:** None.

**Cost:** A store through a mapping of a database can be dropped without an error.

**Test:** `tests/integration/test_file_attribute_refresh.py`: `test_sqlite_gets_no_error_after_an_unobservable_truncation`.
