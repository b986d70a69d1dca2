# A crash during a resize blocked the kernel's NBD driver

**Status:** fixed.

**Found by:** a model's review of Linux 6.12's driver, and then a guest with that kernel.

**Symptom:** After `SIGKILL` of a `fhv map` server during a resize, the device and every NBD command hung until a reboot.

**Cause:** The kernel waited for the server's replies with the lock that a new socket needs.

**Fix:** A child process makes the change, and the successor continues on its socket ([kernel-device-resends.md](../../decisions/kernel-device-resends.md#a-crash-during-a-resize)).

**Cost:** A device serves one request at a time during a resize.

**Test:** `test_device_outlasts_the_end_of_its_server_during_a_resize` in `tests/integration/test_map.py`.
