# SEEK_END missed a write that followed a truncation

**Status:** fixed.

**Found by:** model-run testing of the FUSE fixes for 0.4.0.

**Symptom:** Beside readers, `lseek` returned 0, and the next write replaced acknowledged bytes.

**Cause:** By reading: a raise of the kernel's size counted although a reply of size 0 had followed it. A delayed reply could
also lower the size during the `lseek`.

**Fix:** A raise counts only up to the smallest size that was sent during it. Before a reply whose size has been outgrown,
`suppress_outdated_size` makes the kernel ignore that reply.

**Cost:** None.

**Test:** `KernelSizesTest.RaiseIsRepeatedIfASmallerSizeMayHaveFollowedIt`.
