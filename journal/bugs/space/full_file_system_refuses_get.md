# A full file system refused a get and a revocation

**Status:** fixed.

**Found by:** model-run testing of connectors.

**Symptom:** Once deletions had exhausted the reserve, a tenant key's first get answered 507, and `key revoke` failed.

**Cause:** Both store a key record, which had the same part of the reserve as deletions.

**Fix:** A change of an access key passes the space check, and uses the rest of the reserve. If the bucket cannot store
its allowance before it learns a key, a read is served on the key volume's confirmation alone.

**Cost:** None.

**Test:** `tests/unit/bucket/key_space_test.cpp`.
