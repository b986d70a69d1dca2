# A bucket's totals stayed wrong after an upgrade or an accepted loss

**Status:** fixed.

**Found by:** model-run testing of upgrades, and a model-run review of the documented limits.

**Symptom:** An empty bucket refused puts for its quota, after an owner of 0.3.0 had deleted objects with large headers that one of 0.4.0
had stored. After `accept-loss`, HeadBucket and the quota were off by the lost writes.

**Cause:** The totals were only ever adjusted. 0.3.0 returns a smaller charge, and a loss can omit a mutation and keep later totals.

**Fix:** The state names the loss generation for which its totals are exact, and an earlier owner drops that field. While it differs,
gateways send `ReclaimSpace`, which counts the index behind a stored cursor. Changes below the cursor update that count. After a loss,
HeadBucket omits the totals until it ends.

**Failed attempts:** None.

**Cost:** Appended fields. One write per 256 objects or blobs, once after an upgrade or a loss.

**Test:** The two `Recount` tests in `tests/unit/bucket/accepted_loss_test.cpp`.
