# The CSI driver could not unstage a disk whose server had been killed

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** Once a device's server and its supervisor were both killed, NodeUnstageVolume waited in the unmounting of
a file system, and always failed for a raw disk with `no process serves /dev/nbd0`.

**Cause:** Only staging and publishing ran `fhv map`, which starts a new server.

**Fix:** Unstaging first restarts the server, so the cached writes reach the disk too.

**Cost:** None.

**Test:** `test_disk_whose_server_and_supervisor_were_killed_is_unstaged` in `tests/integration/test_csi.py`.
