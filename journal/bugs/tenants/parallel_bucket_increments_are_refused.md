# One bucket's increment made the tenant's other increments fail

**Status:** fixed.

**Found by:** a test of the tenants' quotas and suspensions with real processes.

**Symptom:** While a bucket took an incremental import, that of another bucket or tree of the tenant failed, with 1 TiB of free quota. No
release had this bug.

**Cause:** Each increment first asked every bucket of the tenant for its usage and its allowance, and a locked bucket answers neither.

**Fix:** An increment returns only its own bucket's allowance before the lock. The tenant is measured only after a refused hold, and a
locked bucket then counts with the snapshot that its import or restore names.

**Cost:** That measurement makes one more call per bucket.

**Test:** `test_bucket_increments_run_in_parallel_within_the_quota`.
