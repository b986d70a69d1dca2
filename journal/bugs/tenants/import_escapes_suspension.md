# A disk that was imported for a suspended tenant served

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** After `snapshot import`, the tenant's hypervisor wrote to the disk while `tenant show` said suspended.

**Cause:** The import took the tenant from the stream, and never opened its account.

**Fix:** Imports and backup passes go through an `ImportAdmission`, which gives the claims the key volume's suspension, and checks again
afterwards as a creation does.

**Cost:** Two lookups of the key volume per import of a tenant's volume, except for a disk's increment that keeps its size.

**Test:** `test_tenant_entry_points.py`: `test_import_inherits_the_suspension`, `test_backup_pass_is_counted_and_never_refused`.
