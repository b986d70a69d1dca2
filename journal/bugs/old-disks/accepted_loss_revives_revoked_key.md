# `accept-loss` revived a revoked tenant key

**Status:** fixed.

**Found by:** model-run testing of connectors.

**Symptom:** The key worked again, although its key volume had it as revoked and `key list` omitted it.

**Cause:** The loss removed the revocation from the bucket, which asked the key volume only about unknown keys.

**Fix:** A key record has the generation that stored it. A tenant key from before the last accepted loss counts as
unknown, so the gateway checks it again. A key that the affected volume itself lists has no other record; `key list`
shows it, and `accept-loss` says to check.

**Cost:** An appended field in the key record.

**Test:** `TenantKeysMustBeLearnedAgain` in `tests/unit/bucket/accepted_loss_test.cpp`.
