# Consecutive restores through the API exceeded the quota

**Status:** fixed.

**Found by:** a test of the tenants' quotas and suspensions with real processes.

**Symptom:** Two restores of 2 MiB each got 202 under a quota of 3 MiB.

**Cause:** The hold ended when the restore began, before the bucket had reported the restored bytes.

**Fix:** The request keeps the hold until the restore has settled. After 10 s it answers, and the hold expires 2 minutes later.

**Cost:** The 202 of a restore that grows a bucket under a quota comes up to 10 s later. A restore that outlasts its hold does not count
until it ends.

**Test:** `test_concurrent_api_restores_fit_the_quota`.
