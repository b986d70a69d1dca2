# Clones of a bucket ignored the tenant's quota

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** A tenant's token cloned an 80 MiB bucket three times under a quota of 100 MiB. `set-tenant` and a restore skipped the check too.

**Cause:** A bucket counted as 0 bytes at its creation, and what fills it outside S3 takes no allowance.

**Fix:** Each of them holds the bucket's used bytes, as of the snapshot, until the bucket has reported them to the key volume. Holds now also
apply under a quota of the buckets alone.

**Cost:** One read per range of the bucket. Under a quota of the buckets alone, a key volume whose owner runs 0.5 admits every hold.

**Test:** `test_tenant_entry_points.py`: `test_concurrent_bucket_clones_fit_the_quota`, `test_bucket_is_adopted_and_restored_only_within_the_quota`.
