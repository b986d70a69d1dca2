# A node whose file system had no free inode did not start

**Status:** fixed.

**Found by:** model-run testing of reported failures.

**Symptom:** The start failed with ENOSPC, and until then the node reported free space.

**Cause:** The reserve held no inodes, and the free space ignored them.

**Fix:** The store keeps 32 empty files, which a start removes if it lacks inodes, and restores if there are many. With fewer
than 64 free inodes, the node counts as full. A program that takes the released inodes too can prevent a later start.

**Cost:** The directory `reserved-inodes` in each store.

**Test:** `FileSystemFaultTest.AStoreWithoutFreeInodesStartsAndCountsAsFull`.
