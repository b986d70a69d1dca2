# UEFI could not load an image above 32 MiB through vhost

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** OVMF's read of a 40 MiB kernel failed, and the guest did not boot.

**Cause:** The gateway refused a request above the announced limits, which OVMF does not negotiate.

**Fix:** A request of up to 2 GiB runs in parts.

**Cost:** None.

**Test:** `test_request_above_the_announced_limits_is_served` in `tests/integration/test_vhost.py`.
