# The Proxmox plugin activated a fenced device

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** An image had stayed mapped through an `attachment reset`. Its next activation succeeded, and every write
got `EIO`.

**Cause:** A repeated `fhv map` printed the existing device without a check.

**Fix:** It fails with `fenced` if the device is fenced or its disk was restored. The plugin then unmaps it, which
refuses an open device, and maps the disk again.

**Cost:** A repeated activation needs the disk to be available.

**Test:** `test_activation_replaces_a_fenced_device` in `tests/integration/test_proxmox.py`.
