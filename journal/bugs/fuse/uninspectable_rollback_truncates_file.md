# A failed asynchronous write of an uninspectable caller truncated the file

**Status:** fixed.

**Found by:** model-run testing of the FUSE fixes.

**Symptom:** An `io_uring` worker or an uninspectable caller reads `security.capability`, and its next write fails
inside the kernel. The kernel's rollback then truncates other clients' appends.

**Cause:** That sequence of requests equals the one of a real `ftruncate`.

**Fix:** A rollback sets exactly the kernel's size. An unidentified truncation to such a size has
`SetAttributes::must_not_shrink`. If the file is longer, the mount raises the kernel's size and returns `EINTR`, which a
rollback ignores. A repeated `ftruncate` is then no longer ambiguous. For a file that is shorter, see
[stale_attributes_without_probe.md](stale_attributes_without_probe.md).

**Failed attempts:** Without `FUSE_CAP_ASYNC_DIO`, `fuse_direct_IO` still rolls back. Recent kernels call it for every
asynchronous write, whatever the open flags are.

**Cost:** An uninspectable `ftruncate` to exactly the stale size is refused once. One appended field.

**Test:** `tests/integration/test_file_writes.py`:
`test_rollback_of_any_caller_after_a_capability_query_keeps_another_mounts_data` and
`test_uninspectable_truncation_to_a_stale_size_is_refused_once`.
