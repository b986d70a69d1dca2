# A small writev was not atomic

**Status:** fixed in 0.5.0.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** Records of 3,000 bytes in 300 buffers were interleaved with another mount's.

**Cause:** A request holds 256 pages, of which each buffer takes at least one, and each part was a write of its own.

**Fix:** With [capabilities](../../decisions/file-capabilities.md), one mount writes a file at a time, and its recall waits for the inode's
lock, which a call holds for all its parts.

**Attempts for 0.4:** Acknowledging parts before writing them was rejected: the last part's error would become a short count.
Completing the first part from the caller's memory was built and removed: no request says that it is a call's first. It
corrupted files ([preempted_writev_duplicates_data.md](preempted_writev_duplicates_data.md)) and deadlocked
([writev_from_mapping_deadlocks_mount.md](writev_from_mapping_deadlocks_mount.md)).
Refusing an identified `writev` of over 256 buffers with `EINVAL` was built and removed: a Node.js stream of 1,000 lines then failed,
with no other writer. Not tried: larger requests, which need the machine-wide setting `fs.fuse.max_pages_limit`.

**Test:** `tests/integration/test_file_recalls.py`: `test_writev_that_the_kernel_splits_is_not_interleaved`.
