# A bucket that got its tenant from a pass was missing from that tenant's index

**Status:** fixed.

**Found by:** a model-run test of backups, with the programs as separate processes.

**Symptom:** The standby's ListBuckets omitted the bucket, and a revoked tenant key kept opening it. A pass could also clear or replace a bucket's tenant.

**Cause:** The pass updated the property without the name entry that `set-tenant` records first.

**Fix:** The pass records the entry first, and never changes a tenant that a bucket has. It also compares the tenant keys that the two buckets have learned,
which completes a revocation that 0.5 has missed.

**Cost:** One more listing of keys per pass for a bucket whose tenant has revoked a key.

**Test:** `test_bucket_that_gets_its_tenant_later_is_listed_and_gets_revocations` and `test_pass_neither_clears_nor_replaces_the_tenant_of_a_bucket` in
`tests/integration/test_standby_convergence.py`, and `tests/compatibility/test_backup_upgrade.py`.
