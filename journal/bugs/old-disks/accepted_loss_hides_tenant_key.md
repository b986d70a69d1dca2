# An accepted loss hid a tenant key that still opened buckets

**Status:** fixed.

**Found by:** model-run testing of S3.

**Symptom:** A key volume lost the creation of a key. After `accept-loss`, `fhv key list` omitted the key, although the buckets on
which it had been used accepted it. `key revoke` worked, but only for an operator who still knew the key. `key resume` refused it.

**Cause:** A bucket copies a tenant key on its first use, and the listing took tenant keys only from the key volume.

**Fix:** The listing adds, as `suspended`, each key that a bucket accepts and its key volume lacks. That also covers a deleted key
volume. `key resume` accepts such a key unless a bucket has its revocation. `key revoke` records it in the key volume too, so that a
concurrent `resume` cannot revive it.

**Failed attempts:** None.

**Cost:** `key list --tenant` reads every bucket of the tenant. It warns about an unavailable one after 10 s, or after 20 s if
its nodes hang instead of refusing connections.

**Test:** `test_key_that_only_buckets_have_recorded_is_listed_and_can_be_resumed_or_revoked` in
`tests/integration/test_s3_accepted_loss.py`.
