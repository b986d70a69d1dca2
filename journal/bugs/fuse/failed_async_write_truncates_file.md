# A failed asynchronous write truncated the file

**Status:** fixed. [uninspectable_rollback_truncates_file.md](uninspectable_rollback_truncates_file.md) has the last case.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** After an `io_uring` or `io_submit` write failed, other clients' acknowledged data was gone.

**Cause:** After a failed write beyond its size, the kernel's `fuse_direct_IO` truncates the file to that size, which can be
stale. The request equals that of `ftruncate`.

**Fix:** A truncation through a handle needs evidence that a program asked for it: the getxattr of `security.capability` that
`do_truncate` sends first (`TruncationIntents`), or a caller that is seen in `ftruncate` or `open`. Any other fails, which
the rollback ignores. A caller that is seen in `io_submit` or `io_uring_enter` is refused even after that getxattr.

**Failed attempts:** Marking the handle after a failed write was rejected: a write that fails with `EFAULT`, or with an
earlier writeback's error, sends only the truncation.

**Cost:** Callers outside the mount's PID namespace share one thread id, so one's failed write can fail another's concurrent
`ftruncate` with `EINTR`.

**Test:** `tests/integration/test_file_writes.py`: `test_failed_asynchronous_write_keeps_another_mounts_data` and
`test_asynchronous_write_that_fails_without_a_request_keeps_another_mounts_data`.
