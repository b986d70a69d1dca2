# Each request in an outage waited for the whole timeout

**Status:** fixed.

**Found by:** model-run testing of kernel devices, with QEMU guests.

**Symptom:** After `--retry-timeout` had passed, every further read or write waited for it again. 0.5.0 failed them at
once.

**Cause:** The server keeps its socket, so the kernel's timeout for a dead connection no longer applied.

**Fix:** The first failure of an outage starts a reopening of the disk. From the end of that timeout until the reopening
succeeds, new requests fail at once.

**Cost:** New requests wait up to 2 s for the reopening, so that one unavailable shard fails no request for another.

**Test:** `test_outage_has_one_timeout_for_all_requests` in `tests/integration/test_map.py`.
