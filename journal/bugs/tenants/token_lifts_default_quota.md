# A tenant's token could lift a bucket's quota

**Status:** fixed.

**Found by:** a review of the tenants' API.

**Symptom:** A tenant without a quota removed the limit that `--default-quota` or an operator had given its bucket, with one PATCH.

**Cause:** A token may change any size, and a bucket's size is its quota.

**Fix:** A token raises or removes a bucket's quota only if its tenant has one, which then bounds the bucket.

**Cost:** Nothing records who chose a size, so this also holds for a bucket that the token created. Without a quota of the tenant, the token can still create
volumes of any size, as the manual says.

**Test:** `test_token_raises_the_quota_of_a_bucket_only_under_one_of_its_tenant`.
