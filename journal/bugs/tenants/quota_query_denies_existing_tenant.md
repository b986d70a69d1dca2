# A tenant with only disks was said not to exist

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** `tenant quota`, its API route and `key list --tenant` answered `not_found`.

**Cause:** They took the absence of the key volume for that of the tenant.

**Fix:** Without a key volume they ask whether the tenant has a volume or usage. `tenant quota --size` then creates the key volume.

**Cost:** None.

**Test:** `test_tenant_entry_points.py`: `test_tenant_without_a_key_volume_exists`.
