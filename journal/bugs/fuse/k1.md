# RWF_APPEND of an unidentified call overwrote data

**Status:** fixed.

**Found by:** model-run review of the documented limits.

**Symptom:** Through `io_uring`, `io_submit` or an uninspectable caller, the append went to the kernel's stale size, over
another mount's data.

**Cause:** The request equals that of a positional write.

**Fix:** `KernelSizes` tracks each value that the kernel's size can have. An unidentified write at such an offset has
`Write::must_not_overwrite`. If the file is longer, the mount raises the kernel's size and returns `EINTR`. The repeated call
then appends at the new end, or is no longer ambiguous. `EINTR` was chosen over `EAGAIN` because most runtimes repeat the
call by themselves. If the file is shorter (`Write::must_not_leave_hole`), a [probe](../../decisions/file-attribute-probe.md) lowers the
kernel's size before the same refusal. For mounts without one, see
[stale_attributes_without_probe.md](stale_attributes_without_probe.md).

**Cost:** An unidentified positional write at exactly the stale size is refused once. An unidentified `RWF_APPEND` can be
refused for as long as another client appends without pause. An owner of version 0.3 ignores the new fields.

**Test:** `tests/integration/test_file_writes.py`: `test_possible_append_at_a_stale_size_is_refused_once` and
`test_rwf_appends_of_any_caller_are_all_kept`.
`tests/integration/test_file_attribute_refresh.py`: `test_possible_append_after_a_truncation_is_refused_once`.
