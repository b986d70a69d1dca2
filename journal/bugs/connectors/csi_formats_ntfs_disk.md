# The CSI driver formatted a disk with NTFS

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** `NodeStageVolume` ran `mkfs.ext4` on an NTFS whose file table was at 3 GiB.

**Cause:** blkid got a copy of only the first and the last 8 MiB, and confirms NTFS by reading the file table.

**Fix:** blkid also examines the device. Since it reports a read error as an empty device, data in sector 0 prevents
formatting too.

**Cost:** A disk with leftover bytes in sector 0 must be zeroed there first.

**Test:** `test_disk_whose_signature_is_confirmed_elsewhere_is_not_formatted` in `tests/integration/test_csi.py`.
