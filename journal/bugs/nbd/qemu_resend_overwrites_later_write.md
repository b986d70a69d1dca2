# QEMU's resend overwrote another machine's later write

**Status:** fixed on a Unix socket, and open over TCP.

**Found by:** a model's review of the gateway, and then `qemu-io`.

**Symptom:** After a kill of the gateway, a block had A, B and A, with success for both writers.

**Cause:** The gateway gave the resend a new request id.

**Fix:** The gateway records the ids of a local process's writes in a file (../../decisions/nbd-resends.md).

**Cost:** A hash of each write. An overwritten resend gets `EIO`.

**Test:** `tests/integration/test_nbd_resends.py`.
