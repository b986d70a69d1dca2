# An old raw target of the CSI driver reached another claim's disk

**Status:** fixed. No release had it.

**Found by:** model-run testing of the devices, with QEMU guests.

**Symptom:** After a forced detachment and a return to the same host, the old pod's write overwrote a disk that was staged later.

**Cause:** The driver unmapped the superseded device by force. A bind mount of `/dev/nbdN` holds no reference, so the next
mapping got that number.

**Fix:** If a target is bound to the device, the driver first attaches a read-only loop device, which keeps the number in use until
the last target is unpublished. Unmounting the target would miss a container's copy of the device node, an open descriptor would
end with the driver, and a refusal would block the new pod for as long as the old one hangs.

The Proxmox plugin never unmaps by force, and removes its link when it unmaps a device.

**Cost:** One loop device for each superseded device that has a raw target. If `losetup` fails, the call fails and unmaps nothing.

**Test:** `test_superseded_raw_target_does_not_reach_another_disk` in `tests/integration/test_csi.py`.
