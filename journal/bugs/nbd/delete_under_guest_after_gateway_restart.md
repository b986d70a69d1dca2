# A deletion erased a running guest's disk after a gateway restart

**Status:** fixed.

**Found by:** model-run testing of stock clients.

**Symptom:** `volume delete` without `--force` exited 0, and the guest then read the next volume of that name.

**Cause:** As in restore_under_guest_after_gateway_restart.md.

**Fix:** The deletion checks the same records of writers.

**Cost:** As there. Gateways of 0.3.0 record no writers. After `--force`, `reset` or `release`, a guest that still runs
can open a later volume of the name, since NBD names nothing else.

**Test:** `tests/integration/test_unclosed_writers.py`. `test_volume_deletion.py` expected a deletion right after a
gateway's crash, and now expects the refusal first.
