# A stale record hid a renamed bucket

**Status:** fixed.

**Found by:** model-run testing of buckets.

**Symptom:** The bucket answered NoSuchBucket, and `key revoke` succeeded without revoking the key in it.

**Cause:** A lookup by name returned the stale record of an earlier bucket. When that turned out to be deleted, the
callers concluded that the bucket of that name was.

**Fix:** The gateway repeats the lookup without the ids that it has found deleted, and so reaches the other name. The
locator drops a bucket's unconfirmed record if the name index has a later bucket instead. Key and quota commands visit
each listed bucket by its id.

**Cost:** A lookup of a bucket whose owner does not answer also asks the registrars.

**Test:** `test_stale_record_does_not_hide_a_displaced_bucket` in `tests/integration/test_s3_bucket_creation.py`, and
`StaleRecordWhoseOtherMembersAreGoneHidesNoDisplacedBucket` in `tests/unit/bucket/gateway_fault_test.cpp`.
