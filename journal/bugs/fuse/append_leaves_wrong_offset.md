# The file offset after an append ignores other mounts' appends

**Status:** fixed, except for concurrent appends, which are a [documented
limit](../../../docs/reference/files.md#limits-that-come-from-the-kernel).

**Found by:** model-run testing of the FUSE mount.

**Symptom:** The data is at the file's end, but `lseek(SEEK_CUR)` returns the mount's stale size plus the count.

**Cause:** `fuse_direct_write_iter` takes the position from the kernel's size in `generic_write_checks`, before any request.
`fuse_direct_io` adds the reply's count, and `fuse_send_write` turns a count above the request's into `EIO`. `SEEK_CUR` sends
no request. So no reply can correct the offset.

**Fix:** With [capabilities](../../decisions/file-capabilities.md), the kernel has the new size when the other client's call returns. Calls
that overlap in time still get a wrong offset.

**Attempts for 0.4:** Refusing an append at a stale size, as in [k1.md](k1.md), was built and removed. With `EINTR`, two
shells that appended to one log through two mounts kept 1,100 of 2,000 records, since stdio does not retry. The kernel cannot repeat
the call itself: `fuse_dev_do_write` rejects a reply with `ERESTARTSYS`.

**Test:** `tests/integration/test_file_recalls.py`: `test_offset_after_an_append_follows_another_mounts_changes`.
`tests/known_bugs/test_mount_limits.py` shows the limit.
