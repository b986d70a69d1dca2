# An accepted loss revived a revoked access key

**Status:** fixed.

**Found by:** a model-run review of the documented limits.

**Symptom:** Both copies of a bucket returned with disks from before `fhv key revoke`. After `accept-loss`, the key opened the
bucket again. The same held for a tenant's key volume.

**Cause:** The revocation of a volume's own key is stored only in that volume. Only learned tenant keys were checked again.

**Fix:** A volume refuses every key that was stored before its latest accepted loss. `fhv key list` shows it as `suspended`,
and `fhv key resume` stores it again.

**Failed attempts:** None.

**Cost:** After `accept-loss`, an operator must resume each key. Keys from before 0.4 have no generation, so the upgrade
suspends them in a volume that has ever accepted a loss.

**Test:** `tests/integration/test_s3_accepted_loss.py`, and `BucketLoss.KeysMustBeAddedAgain`.
