# SEEK_END returned a stale size

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** Beside asynchronous overwrites, `lseek(SEEK_END)` missed another mount's append, and the next write replaced it.

**Cause:** The kernel ignores a getattr's reply if a write or another reply has changed the inode meanwhile, and seeks by its
own size.

**Fix:** Writes now complete under the inode's lock. A concurrent `stat` has the same effect, so the mount also raises the
kernel's size before it answers, with `raise_kernel_size` (`src/gateway/fuse/size_refresh.cpp`). That sends
`FUSE_NOTIFY_STORE` for the last byte with an unreadable buffer: `fuse_notify_store` sets the size before it copies, and so
changes no page. No notification lowers the size:
[seek_end_misses_truncation.md](seek_end_misses_truncation.md).

**Cost:** One short-lived thread whenever a mount finds that another client has extended an open file. That thread can wait
for a mapped page's lock: [sigterm_deadlocks_mount.md](sigterm_deadlocks_mount.md).

**Test:** `tests/integration/test_file_writes.py`: `test_seek_end_is_current_beside_asynchronous_overwrites`.
