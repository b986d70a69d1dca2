# Restores and increments needed the key volume also without a quota

**Status:** fixed.

**Found by:** a test of the tenants' quotas and suspensions with real processes.

**Symptom:** With a tenant's key volume down, a bucket's restore and every import failed. No release had this bug.

**Cause:** They read the quota from the key volume before anything else.

**Fix:** They are refused only if they add to what a quota may count. A bucket without an allowance shows that its tenant has no quota.

**Cost:** They wait 10 s for the key volume. An import that creates a volume or grows a disk still fails, like a creation or a resize: only
the key volume knows the quota and the suspension.

**Test:** `test_bucket_grows_without_the_key_volume_unless_it_has_a_quota`.
