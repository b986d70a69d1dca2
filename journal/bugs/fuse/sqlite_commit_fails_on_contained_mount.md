# A contained mount's probes failed for good after an eviction

**Status:** fixed.

**Found by:** a rare failure of the SQLite integration test, and model-run analysis of it.

**Symptom:** On a mount without `CAP_DAC_READ_SEARCH`, in its own PID namespace, every database with `mmap_size` failed its commits from some moment on. The kernel also kept old sizes.

**Cause:** Such a mount's probes pass through the reserved directory. After a lookup that overlapped an eviction, the kernel fetched that directory's attributes again, and
the mount answered `EIO`, since it is in no inode table. The entry stayed cached, so each later probe did the same.

**Fix:** A getattr of the reserved directory gets the attributes of its lookup.

**Cost:** None.

**Test:** `test_truncations_reach_the_kernel_after_evictions_have_overlapped_a_lookup`. It failed without the fix on Linux 7.3; a kernel that keeps those attributes does not show the bug.
