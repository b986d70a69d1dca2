# SQLite commits failed on a mount that cannot probe

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount with SQLite. No release had it.

**Symptom:** With `mmap_size`, on two mounts without `CAP_DAC_READ_SEARCH` that cannot inspect their callers, a commit failed with
`SQLITE_IOERR_FSYNC` after a `VACUUM` and another mount's insert.

**Cause:** The mount [fails the next `fsync`](bug-mapping_zeroes_appended_data.md) if a file grows after a truncation whose end
it has not seen. It ignored that the caller had unlocked the file since.

**Fix:** A lock, an unlock or a close shows that its thread's earlier calls have ended, and an `fsync` that every setattr has.
Without a probe, an unidentified call that was answered while the mount held a lock on the file fails no `fsync` that follows a `write`
on the same descriptor.

**Failed attempts:** Exempting every descriptor of a locked file made the loss silent for programs that only store through a mapping.

**Cost:** Another program's call can drop a store without an error, as in 0.3.0, if the mapped descriptor is also used for `write`.
Any other read-write descriptor gets `EIO` from its next `fsync` or `close`, even if its mapping is read-only. SQLite ignores that of `close`.

**Test:** `tests/integration/test_file_attribute_refresh.py`: `test_sqlite_with_a_mapping_commits_on_a_mount_that_cannot_probe` and
`test_sqlite_in_wal_mode_commits_on_a_mount_that_cannot_probe`.
