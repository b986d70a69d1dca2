# Where no probe can run, the kernel keeps an old size or mode

**Status:** fixed in 0.5.0.

**Found by:** model-run review of the fixes for 0.4.0.

**Symptom:** On a mount without `CAP_DAC_READ_SEARCH`, such as an ordinary user's, or one whose mount point no longer leads
to it, these bugs remain if neither the caller nor an opener has a descriptor of the file that the mount may inspect:
[k1.md](k1.md), [seek_end_misses_truncation.md](seek_end_misses_truncation.md),
[open_misses_chmod_of_mapped_file.md](open_misses_chmod_of_mapped_file.md) and
[chmod_breaks_later_mappings.md](chmod_breaks_later_mappings.md). On any mount, the rollback of
[uninspectable_rollback_truncates_file.md](uninspectable_rollback_truncates_file.md) extends a file that another client
has truncated with zeros. No data is lost.

**Cause:** The [probe](../../decisions/file-attribute-probe.md) needs `open_by_handle_at`. During a rollback the kernel ignores all other
replies (`FUSE_I_SIZE_UNSTABLE`), so its size cannot be lowered, and a refusal of the identical `ftruncate` would never end.

**Fix:** With [capabilities](../../decisions/file-capabilities.md), the change reaches the kernel before it returns. A probe without
`open_by_handle_at` uses a reserved directory.

**Attempts for 0.4:** A probe that opens the inode under a reserved name in the root directory was built and removed. It prevented the
hole after a truncation, and [the dropped store](mapping_zeroes_appended_data.md) in 5 of 5 runs. But an `unlink` of a mapped, truncated file
deadlocked: it holds the directory's lock while its lookup waits for the probe. Not tried: a reserved directory, whose own lookup
needs that lock too after an eviction, with a timeout as the fallback. A refusal would never
end, since only a descriptor shows the mount whether the kernel has applied a reply.

**Test:** `tests/integration/test_file_recalls.py`: `test_asynchronous_writes_follow_another_mounts_append_and_truncation`
and `test_kernel_has_each_size_and_mode_when_the_change_returns`.
