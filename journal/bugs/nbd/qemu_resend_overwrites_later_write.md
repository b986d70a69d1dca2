# QEMU's resend overwrote another machine's later write

**Status:** fixed, except at another gateway, after a reboot, and between two TCP clients at one address.

**Found by:** a model's review of the gateway, and then `qemu-io`.

**Symptom:** After a kill of the gateway, a block had A, B and A, with success for both writers.

**Cause:** The gateway gave the resend a new request id.

**Fix:** The gateway records the ids of the writes of a process or an address in a file (../../decisions/nbd-resends.md).

**Cost:** A hash of each write. An overwritten resend gets `EIO`, and so can a new write that looks like one.

**Test:** `tests/integration/test_nbd_resends.py`.
