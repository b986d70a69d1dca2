# `key resume` revived a key whose revocation the buckets stored

**Status:** fixed.

**Found by:** model-run testing of S3.

**Symptom:** A key volume lost a revocation, but not the key's creation. After `accept-loss`, `fhv key resume` succeeded, although
every bucket of the tenant refused the key. The key volume, which admits the listing and creation of buckets, accepted it again.
No release has this bug.

**Cause:** The command asked the buckets only about a key that the key volume lacked.

**Fix:** It asks them about every tenant key. `key list` shows such a key as `revoking`, since the revocation may have reached
only some buckets. A tenant without a bucket from before the revocation has no second record, so the operator must still check.

**Failed attempts:** None.

**Cost:** `key resume` fails while a bucket of the tenant is unavailable. `key create` works meanwhile.

**Test:** `test_key_whose_revocation_only_a_bucket_stores_cannot_be_resumed` in `tests/integration/test_s3_accepted_loss.py`.
