# A killed creation withheld its size from the buckets for good

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** 140 s after an interrupted clone, puts got `QuotaExceeded` with 0 of 200 MiB used.

**Cause:** An expired hold counts as provisioned until a recount, and only an operator's request made one. A killed deletion, and a deletion
within a shrunk tree, overstated the sizes likewise.

**Fix:** An S3 gateway that is about to refuse a put offers a recount. The key volume accepts one offer every 10 s.

**Cost:** One more mutation of the key volume per refused put, and a scan every 10 s while a tenant's puts are refused.

**Test:** `TenantAccountTest.BucketsGetAnAbandonedHoldBackOnceItHasExpired`, `test_refused_put_corrects_overstated_sizes`.
