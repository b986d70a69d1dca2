# A restore that outlasted its request lost its part of the quota

**Status:** fixed.

**Found by:** reading the holds of the tenants' quotas.

**Symptom:** Two minutes after a bucket's restore had begun, the tenant's other buckets could fill the whole quota, and the restored objects came on top.

**Cause:** The request took a hold for the restore's growth, and renewed it for at most 10 s. A crash of the orchestrator ended the renewals too.

**Fix:** The hold's id follows from the bucket and the snapshot, and the root's owner renews it until the restored bytes count. A hold that never expires was the
alternative, but a request that dies before its restore would then block the quota for good.

**What remains:** The hold still expires if the root or the key volume is unavailable for two minutes, or the request is frozen that long before its restore begins.

**Cost:** One write to the key volume every 30 s of a restore that takes over a second.

**Test:** `BucketSnapshot.RestoreThatOutlastsItsRequestKeepsItsPartOfTheTenantsQuota`.
