# A failed removal left its node cordoned without saying so

**Status:** fixed.

**Found by:** model-run testing of the operator's commands, on real processes.

**Symptom:** Without a quorum, `remove-node` reported only the missing voters. The node stayed cordoned, and got no roles.

**Cause:** The error of the publication was returned as if nothing had preceded it.

**Fix:** It names the cordon, and the command that ends it. The cordon must stay, since a voter may have accepted the edit.

**Test:** `test_removal_without_a_quorum_reports_its_cordon`.
