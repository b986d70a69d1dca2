# A nearly empty tenant got QuotaExceeded

**Status:** fixed.

**Found by:** model-run testing of buckets.

**Symptom:** Large puts got 403 while small writes went to other buckets of the tenant.

**Cause:** Those buckets reserved the free quota again between the collection of allowances and the second request,
whose refusal was final.

**Fix:** For 5 s after a refusal, grants have no reserve. The gateway answers 403 only if the buckets' used bytes and
the put exceed the quota. Otherwise it retries, and in the end answers 503.

**Cost:** During those 5 s, more puts ask the key volume.

**Test:** `KeyVolumeGrantsNoReserveDuringAShortage` in `tests/unit/bucket/overhead_test.cpp`.
