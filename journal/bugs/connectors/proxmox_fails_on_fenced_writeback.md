# Proxmox could not replace a fenced device whose writeback had failed

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** If a buffered write had reached a fenced device, the image's next activation failed with
`write back the cached data of /dev/nbd0: Input/output error`, so the guest started only at the second attempt.

**Cause:** The kernel reports a failed writeback to the next `fsync`, which was that of `fhv unmap`.

**Fix:** Where the cached writes do not matter, the plugin repeats the unmapping: for a fenced device, a rollback and a
deletion. An ordinary deactivation still reports the error, and a device that is open is still refused.

**Cost:** One more `fhv device list` in those three cases.

**Test:** `test_failed_writeback_of_a_fenced_device_stops_no_activation` in `tests/integration/test_proxmox.py`.
