# The CSI driver confirmed an expansion of XFS that had not happened

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** After a forced detachment and a return to the same host, NodeExpandVolume succeeded, and the file system
kept its size. The expansion of a read-only file system failed with `INTERNAL`, which a kubelet repeats.

**Cause:** The new staged mount covers the fenced one. `xfs_growfs PATH` takes the first mount of the path, so it
compared the file system with the size of the fenced device.

**Fix:** The driver passes the device of the topmost mount. A read-only file system gets `FAILED_PRECONDITION`, CSI's
status for a volume that cannot grow while it is staged.

**Cost:** None.

**Test:** `test_xfs_grows_after_a_forced_detachment` in `tests/integration/test_csi.py`.
