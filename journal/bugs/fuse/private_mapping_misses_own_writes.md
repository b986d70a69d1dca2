# On Linux 6.1, a locked private mapping missed its own mount's writes

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** After a `pwrite` and an `flock`, a read-only private mapping showed the old byte until an `fstat`.

**Cause:** A lock dropped pages only after another client's change. Before Linux 6.6, a direct write keeps the cached pages.

**Fix:** On those kernels, a lock drops the pages after any change (`get_min_page_time`).

**Failed attempts:** None.

**Cost:** On those kernels, a mapped file is read again after each lock that follows a write.

**Test:** `test_locked_private_mapping_shows_writes_of_its_own_mount_on_debian_kernel` in `tests/integration/test_file_coherence.py`.
