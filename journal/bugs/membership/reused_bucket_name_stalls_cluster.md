# Concurrent CreateBucket requests for one name stalled the cluster

**Status:** fixed.

**Found by:** model-run stress testing.

**Symptom:** 2,000 such requests took the gateway past 3 GiB, and delayed unrelated disks for seconds.

**Cause:** Every request claimed the name, every losing claim left permanent records, and every request then read all of
them.

**Fix:** A gateway runs one creation or deletion per tenant and name, and 64 per tenant. The others wait, and then find
the bucket without a claim. `k22.md` limits the rate of sequential reuse.

**Cost:** A creation still reads one record per earlier bucket of its name, so that cost grows by one record per 10 s at
most, after the burst.

**Test:** `test_concurrent_creations_of_one_name_run_once` in `tests/integration/test_s3_bucket_creation.py`.
