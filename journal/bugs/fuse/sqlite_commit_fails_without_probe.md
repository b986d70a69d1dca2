# SQLite commits failed on a mount that cannot probe

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount with SQLite. No release had it.

**Symptom:** With `mmap_size`, on two mounts without `CAP_DAC_READ_SEARCH` that cannot inspect their callers, a commit failed with
`SQLITE_IOERR_FSYNC` after a `VACUUM` and another mount's insert.

**Cause:** The mount [fails the next `fsync`](mapping_zeroes_appended_data.md) if a file grows after a truncation whose end
it has not seen. It ignored that the caller had unlocked the file since.

**Fix:** A lock, an unlock or a close shows that its thread's earlier calls have ended, and an `fsync` that every setattr has.
A file on which the exact range of SQLite's shared lock has been locked gets no such error until its last close, since SQLite's mapping is read-only.

**Failed attempts:** Exempting every descriptor of a locked file made the loss silent for programs that only store through a mapping.
Exempting only those with a `write` still hid losses, and failed SQLite after [a `stat` without a lock](sqlite_commit_fails_after_unlocked_stat.md)
and in [a rollback](sqlite_hot_journal_fails_query.md).

**Cost:** A store through a mapping of an SQLite database can be dropped without an error, as in 0.3.0. On any other file, a read-write descriptor gets
`EIO` from its next `fsync` or `close`, even if its mapping is read-only. So does [SQLite with `mmap_size` but without locks](locked_pwrite_fails_fsync.md).

**Test:** `tests/integration/test_file_attribute_refresh.py`: `test_sqlite_with_a_mapping_commits_on_a_mount_that_cannot_probe` and
`test_sqlite_in_wal_mode_commits_on_a_mount_that_cannot_probe`.
