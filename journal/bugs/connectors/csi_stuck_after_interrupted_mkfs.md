# The CSI driver could never stage a disk whose `mkfs.xfs` was interrupted

**Status:** fixed.

**Found by:** model-run testing of the connectors, with `mkfs.xfs` killed at its 4th, 6th, 20th and 60th of 65 writes.

**Symptom:** The disk had the signature of XFS, so the driver did not format it, and Linux mounts no such file system.

**Cause:** `mkfs.xfs` writes the superblock first, with `sb_inprogress`, and clears that flag last.

**Fix:** The driver formats a writable disk again if it should have XFS and has that flag.

**Cost:** One read of a sector for each staging of XFS.

**Test:** `test_xfs_whose_creation_was_interrupted_is_formatted_again` in `tests/integration/test_csi.py`.
