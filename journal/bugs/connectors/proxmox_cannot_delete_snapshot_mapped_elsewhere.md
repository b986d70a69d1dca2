# Proxmox could not delete a snapshot that another host had left mapped

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** The deletion failed with `snapshot ... is open in a gateway or a mount`.

**Cause:** The plugin unmaps only its own host's device, and Proxmox makes no call on the other host.

**Fix:** It deletes with `--force`, as the CSI driver does. The other host replaces its device at the next activation.

**Cost:** A program that still reads the snapshot gets an error.

**Test:** `test_snapshot_that_another_host_has_left_mapped_is_deleted` in `tests/integration/test_proxmox.py`.
