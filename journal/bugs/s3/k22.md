# A tenant could create buckets without limit

**Status:** fixed.

**Found by:** a model-run review of the source.

**Symptom:** CreateBucket always succeeded, and each bucket left permanent records.

**Cause:** There was no limit.

**Fix:** The tenant's key volume admits each creation: up to `--max-buckets`, 10,000 by default, and after a burst of
20,000 one per 10 s. It keeps an upper bound of the count, so the gateway lists the buckets only when that reaches the
limit.

**Cost:** One more replicated write per creation, the appended command `AdmitCreation`. The limits apply once the owner
of the key volume runs 0.4. Records stay permanent.

**Test:** `test_tenant_has_a_limited_number_of_buckets` in `tests/integration/test_s3_bucket_creation.py`, and
`KeyVolumeLimitsTheRateOfCreations` in `tests/unit/bucket/overhead_test.cpp`.
