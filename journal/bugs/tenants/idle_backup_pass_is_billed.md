# Each backup pass billed idle volumes

**Status:** fixed.

**Found by:** a model-run test of the operator's tools, with the programs as separate processes.

**Symptom:** A pass that copied nothing raised the tenant's `request_count` by one or two per shard, at the source and on the standby.

**Cause:** The listings of changes counted as reads of a snapshot.

**Fix:** They count only with a tenant's credential.

**Cost:** The queries for a dirty bitmap are not billed on an NBD gateway that has an operator's credential.

**Test:** `test_backup_pass_without_changes` in `tests/integration/test_tenant_bills.py`.
