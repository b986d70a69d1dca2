# The revocation of a key was lost with its bucket

**Status:** fixed.

**Found by:** a model-run test of backups, with the programs as separate processes.

**Symptom:** After `key revoke` and `volume delete` between two passes, the key opened the standby's copy for good.

**Cause:** Only the bucket stored the revocation.

**Fix:** If the bucket has ever had a snapshot, the revocation is also stored fleet-wide, and every pass applies those that the standby's own record lacks.
Absence at the source revokes nothing, since a rebuilt primary is empty.

**Cost:** A broadcast per such revocation, and about 40 bytes on every node for good. A key that never reaches the standby costs a lookup of its bucket in each pass.

**Test:** `test_revocation_outlives_its_bucket_and_absence_revokes_nothing` in `tests/integration/test_standby_convergence.py`.
