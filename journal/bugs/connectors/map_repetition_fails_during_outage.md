# A repeated `fhv map` failed during an outage

**Status:** fixed.

**Found by:** model-run testing of kernel devices, with QEMU guests.

**Symptom:** It waited for `--retry-timeout` and failed. 0.5.0 printed the device.

**Cause:** It had to open the disk to learn whether the device is fenced.

**Fix:** After 5 s it prints the device, with `is_verified` false. The CSI driver and the Proxmox plugin must not use a
fenced device (`csi_publishes_fenced_stale_mount.md`), so they read that field. The driver fails with `UNAVAILABLE`, and
the plugin repeats the command for its retry timeout.

**Test:** `test_repeated_map_prints_the_device_of_an_unavailable_disk` in `tests/integration/test_map.py`,
`test_activation_of_an_unavailable_image_does_not_trust_its_device` in `test_proxmox.py`, and
`test_raw_targets_of_a_host_share_one_verified_device` in `test_csi.py`.
