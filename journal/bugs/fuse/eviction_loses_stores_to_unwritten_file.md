# An evicted mount lost stores to a file that no other client had written

**Status:** fixed.

**Found by:** a review of the known issues.

**Symptom:** `msync` failed with `EIO` after another mount's `chmod`, rename or `setxattr`, or after the mount's own append whose reply was lost at the eviction.

**Cause:** The writeback required an unchanged change time, except for writebacks of the same session.

**Fix:** The inode records the last change of its data apart from other changes, and a mount names its first session, so that all its sessions count as one writer.
The first version made a restored standby differ from its snapshot in that field, which the simulation found.

**What remains:** After another client's write, the whole page cannot be written back, since the kernel does not say which bytes were stored. Copies of the pages
[were tried in 0.4](../../decisions/file-page-cache.md#writeback-of-shared-mappings), and lost stores without an error. A mount that has lost locks fails all changes.

**Cost:** A field in inodes and in requests. An owner of 0.5 keeps the old condition.

**Test:** `tests/integration/test_file_eviction.py`: the two tests `test_evicted_mount_keeps_its_stores_after_*`.
