# An import revived a revoked key

**Status:** fixed.

**Found by:** a model-run test of the operator's tools, with the programs as separate processes.

**Symptom:** After `snapshot export`, `key revoke` and the bucket's deletion, `snapshot import` made the key work again. A key whose bucket was already deleted could not be revoked at all,
although the standby and the streams had it. A leaked key can delete its bucket, so both are the ordinary recovery from a leak.

**Cause:** A stream has the keys as of its export. The cluster had recorded the revocation, but only backup passes read that record.

**Fix:** An import, full or incremental, compares the keys that it would add with the recorded revocations, and stores those as revoked. `key revoke` records the revocation of a key that no bucket lists, and exits 1.

**Cost:** An import that adds a key asks two nodes and the tenant's key volume, and fails without them. Revocations that 0.5 made are not recorded. One by a tenant's token is found only if the stream or the
import names that tenant. The import of an empty bucket with one key takes 37 to 39 ms, against 33 to 43 ms (three alternating medians of 15, on a loaded machine).

**Test:** `test_import_revives_no_revoked_key` in `tests/integration/test_backup_access.py`.
