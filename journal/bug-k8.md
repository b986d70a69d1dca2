# Asynchronous reads and copies ended at a stale size

**Status:** open.

**Found by:** model-run review of the documented limits.

**Symptom:** `io_submit` and `io_uring` reads and `copy_file_range` missed another client's append. `sendfile` and `splice`
can return pages that a mapping or an unidentified call has cached.

**Cause:** `fuse_direct_IO` returns 0 for a read at or beyond the kernel's size, and `generic_copy_file_checks` does the
same. Neither sends a request, nor does a splice of a cached page, so the mount can neither correct nor refuse them.

**Fix:** None. An open, a write or an `fstat` refreshes the kernel's size.

**Failed attempts:** Raising the size before the other client's write is acknowledged was not built. An open writes nothing,
so the owner does not know who has a file open: every extending write would have to await every mount, and one paused mount
would stop all appends for its session timeout. Its kernel would then still use the old size, without a request.
Raising it in every read and copy was built and removed:
[bug-seek_end_misses_truncation.md](bug-seek_end_misses_truncation.md).

**Cost:** None.

**Test:** tests/known_bugs/scripts/k8.py, an expected failure.
