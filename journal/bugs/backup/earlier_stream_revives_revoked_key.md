# An earlier stream still revived a revoked key in two cases

**Status:** fixed.

**Found by:** a model-run test of the operator's tools, with the programs as separate processes.

**Symptom:** After a bucket's deletion, the import of an earlier stream made a revoked key work again if the bucket had got its tenant after the export and that tenant's token
had revoked the key, or if the cluster had learned the revocation from a later stream.

**Cause:** The [check](import_revives_revoked_key.md) read only the key volumes of the stream's tenant and of `--tenant`. A stream's revocation was stored only in the bucket.

**Fix:** The check also takes the tenants from the records of all buckets that have had the name. After an import, its new revocations are recorded in the key volume of the bucket's
tenant, or on every node if it has none. Recording them first would make a backup pass skip a key whose import then fails.

**What remains:** The deleted bucket's tenant is unknown while every node with its record is unreachable. An import that is killed between its commit and the recording leaves the revocation
only in the bucket, and so does one that cannot record it, with a warning.

**Cost:** One scan for the name in an import that adds a key, which waits 2.5 s for an unresponsive node, and one write for each new revocation.

**Test:** `test_stream_from_before_the_buckets_tenant_revives_no_revoked_key` and `test_revocation_from_a_stream_outlasts_the_bucket` in `tests/integration/test_backup_access.py`.
