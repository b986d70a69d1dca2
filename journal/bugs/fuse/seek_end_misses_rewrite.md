# SEEK_END missed a write that followed a truncation

**Status:** fixed.

**Found by:** model-run testing of the FUSE fixes for 0.4.0.

**Symptom:** Beside readers, `lseek` returned 0, and the next write replaced acknowledged bytes.

**Cause:** By reading: a raise of the kernel's size counted although a reply of size 0 had followed it. A delayed reply could
also lower the size during the `lseek`.
And `FUSE_NOTIFY_STORE` does nothing while the kernel still has the old size, so a reply of size 0 that it has yet to apply
remains valid.

**Fix:** A raise counts only up to the smallest size that was sent during it. Before a reply whose size has been outgrown,
`suppress_outdated_size` makes the kernel ignore that reply.
A raise first does the same for the replies that may still lower the size.

**Failed attempts:** Without that last step, the load still failed in one of three runs.

**Cost:** None.

**Test:** `KernelSizesTest.RaiseIsRepeatedIfASmallerSizeMayHaveFollowedIt`.
