# An interrupted `fhv unmap` removed the device at its next close

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** After SIGINT, the next `umount` unmapped the device, and its path then led to another disk.

**Cause:** The command left `NBD_CFLAG_DISCONNECT_ON_CLOSE` set while it waited 2 s for the last close.

**Fix:** Each attempt opens the device with `O_EXCL`, which a mount refuses, and sets the flag only around its own
close, with signals blocked. Only `SIGKILL` between those two netlink calls, on a device that is open but not mounted,
can still leave it.

**Test:** `test_interrupted_unmap_leaves_the_device_mapped` in `tests/integration/test_map.py`.
