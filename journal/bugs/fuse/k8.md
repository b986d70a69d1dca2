# Asynchronous reads and copies ended at a stale size

**Status:** fixed in 0.5.0.

**Found by:** model-run review of the documented limits.

**Symptom:** `io_submit` and `io_uring` reads and `copy_file_range` missed another client's append. `sendfile` and `splice`
can return pages that a mapping or an unidentified call has cached.

**Cause:** `fuse_direct_IO` returns 0 for a read at or beyond the kernel's size, and `generic_copy_file_checks` does the
same. Neither sends a request, nor does a splice of a cached page, so the mount can neither correct nor refuse them.

**Fix:** With [capabilities](../../decisions/file-capabilities.md), a change returns only once every mount that has the file open has the new
size and no old page. `sendfile` and `splice` therefore need no `EINVAL`, on which nginx sent an empty body.

**Attempts for 0.4:** Raising the size before the other client's write is acknowledged was not built. An open writes nothing,
so the owner does not know who has a file open: every extending write would have to await every mount, and one paused mount
would stop all appends for its session timeout. Its kernel would then still use the old size, without a request.
Raising it in every read and copy was built and removed:
[seek_end_misses_truncation.md](seek_end_misses_truncation.md).

**Test:** `tests/integration/test_file_recalls.py`: `test_sendfile_and_copy_file_range_return_each_content` and
`test_asynchronous_read_returns_another_mounts_append`.
