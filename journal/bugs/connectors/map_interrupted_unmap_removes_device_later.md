# An interrupted `fhv unmap` removed the device at its next close

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** After SIGINT, the next `umount` unmapped the device, and its path then led to another disk.

**Cause:** The command left `NBD_CFLAG_DISCONNECT_ON_CLOSE` set while it waited 2 s for the last close.

**Fix:** Each attempt opens the device with `O_EXCL`, which a mount refuses, and sets the flag only around its own
close. A first version did that with signals blocked, and `SIGKILL` between the two netlink calls still left the flag. A child in a session
of its own does it now, so only a `SIGKILL` of that child can, on a device that is open but not mounted.

**Test:** `test_interrupted_unmap_leaves_the_device_mapped` and `test_unmap_that_is_killed_while_the_flag_is_set_leaves_the_device_mapped` in `tests/integration/test_map.py`.
