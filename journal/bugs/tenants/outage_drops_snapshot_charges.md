# The snapshots of an unavailable volume stop counting

**Status:** open.

**Found by:** a test of the tenants' quotas and suspensions with real processes.

**Symptom:** While both copies of a disk were down, a token created a disk in the quota that the first one's snapshots had filled, and the
tenant ended at 70 of 40 MiB. 0.5 counted no snapshots.

**Cause:** The charges are only in the volume's catalog. A recount replaces those of an unreadable catalog with what the snapshots store,
and stores the lower sum.

**Fix:** None; both options were judged by reading, and neither was built. A recount that never lowers the sum while a catalog is unreadable
would keep every deletion from freeing quota for as long as one volume is down or detached, which 0.5 did not. Storing each volume's charges
in the key volume is sound, and needs new fields in `UpdateTenantQuota` and its own reconciliation.

**Cost:** The tenant stays above its quota until it deletes something, and can add nothing once the volume is back.

**Test:** An expected failure in `tests/known_bugs/`.
