# A repeated `fhv map` fails during an outage

**Status:** open.

**Found by:** model-run testing of kernel devices, with QEMU guests.

**Symptom:** It waits for `--retry-timeout` and fails. 0.5.0 printed the device.

**Cause:** It must open the disk to learn whether the device is fenced.

**Fix:** None. Printing the device without that check was rejected: the CSI driver and the Proxmox plugin rely on the
exit status, and would again use a fenced device with an outdated page cache (`csi_publishes_fenced_stale_mount.md`).
They need a check of their own first.
