# A volume whose restore is blocked is not reported as at risk

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** A restore lacked space, so its disk refused I/O. `fhv status` counted no volume at risk, and no alert
fired.

**Cause:** The failure was only in the snapshot catalog, which no scan reads.

**Fix:** The root's owner reports it in `damage`, as `STOPPED: a restore is blocked`, with the cause. `status` and
`volume show` print it, and `FhvVolumeDamaged` fires. The state stays `attached`, since it describes the ownership, and
a move is one of the remedies.

**Cost:** No message changes. As for any damage, a drain does not declare a former copy's node safe to erase while that
node is unreachable or still has the data.

**Test:** `tests/integration/test_blocked_restore.py`.
