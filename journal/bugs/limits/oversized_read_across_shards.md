# Reads above 32 MiB across shards bypassed the buffer limits

**Status:** fixed.

**Found by:** model-run testing of NBD.

**Symptom:** 24 reads of 64 MiB took a gateway to 1.7 GiB.

**Cause:** The gateway relied on the owner's length check, which each part of a split read passes.

**Fix:** The gateway checks the length first.

**Cost:** None.

**Test:** `tests/integration/test_nbd_isolation.py`.
