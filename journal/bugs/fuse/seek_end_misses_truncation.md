# SEEK_END missed another mount's truncation

**Status:** fixed.

**Found by:** model-run testing of the FUSE fixes for 0.4.0.

**Symptom:** `lseek` returns the earlier, larger size, so the next write leaves a hole. No data is lost.

**Cause:** The kernel ignores the reply to `lseek` if another reply or a notification changes the inode meanwhile. A
concurrent `stat` or `open` does that, as in 0.3.0. So can a page fault or a lock of a mapped file, which 0.3.0 answered with
stale pages.

**Fix:** Reads and copies no longer raise the size of their source. Every `stat` of an open file does, so that `lseek` needs
no raise of a size that is already too large. If the kernel's size may exceed the file's, `lseek` is answered once a
[probe](../../decisions/file-attribute-probe.md) has lowered it.

**Failed attempts:** No notification lowers the size. A refusal was rejected: the mount cannot see whether the kernel has
applied a reply, so it would have to fail `lseek` after every truncation by another client.

**Cost:** The partial fix of [k8.md](k8.md) is undone. For mounts without a probe, see
[stale_attributes_without_probe.md](stale_attributes_without_probe.md).

**Test:** `tests/integration/test_file_writes.py`: the two `test_seek_end_follows_a_truncation_` tests.
`tests/integration/test_file_attribute_refresh.py`: `test_seek_end_follows_each_truncation_beside_stats`.
