# Three unreachable hosts stopped all backups

**Status:** fixed.

**Found by:** a model-run test of the operator's tools, with the programs as separate processes.

**Symptom:** While unreachable hosts held all members of one volume, or of the name index, a pass copied no volume and no tenant's key, although the others served.

**Cause:** The pass used a listing that fails unless it is complete.

**Fix:** The pass takes the volumes that its scan has found, and reports the possible others as one failure. Their lags and the listing's age keep growing.

**Cost:** None.

**Test:** `test_volume_on_unreachable_nodes_does_not_hold_up_the_others` in `tests/integration/test_standby_convergence.py`.
