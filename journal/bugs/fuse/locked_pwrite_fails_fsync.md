# `fsync` fails for a program whose mapping is read-only

**Status:** fixed in 0.5.0.

**Found by:** model-run testing of the FUSE fixes.

**Symptom:** On a mount in a container without `CAP_DAC_READ_SEARCH`, a program locks a file, reads it through a read-only mapping, and writes
with `pwrite`. After another mount has shrunk and extended the file, `fsync` waits for 5 s and fails with `EIO`. No data is lost.
SQLite with `mmap_size` gets `SQLITE_IOERR_FSYNC` if it uses `nolock=1` or `unix-none`. The same steps passed with its default locks and with `unix-dotfile`.

**Cause:** The mount cannot confirm that the call which applied the truncation has ended, so it reports a [possibly dropped store](mapping_zeroes_appended_data.md).
No request shows whether a mapping is writable, and `fail_next_msync` exempts only files with SQLite's lock range.

**Fix:** With [capabilities](../../decisions/file-capabilities.md), no truncation can drop a store, so the error and its exception for SQLite
are deleted.

**Attempts for 0.4:** [Earlier exemptions](sqlite_commit_fails_without_probe.md) for locked files, and for their descriptors with a `write`, made
real losses silent. Treating the unlock as the call's end was rejected unbuilt: all callers outside the mount's PID namespace have thread id 0, so
the unlock may be another thread's.

**Test:** `tests/integration/test_file_recalls.py`:
`test_fsync_succeeds_after_another_mount_shrinks_and_extends_a_mapped_file`.
