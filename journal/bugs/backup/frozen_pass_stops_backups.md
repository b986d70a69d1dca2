# A frozen pass committed a snapshot that another had deleted

**Status:** fixed.

**Found by:** model-run review of concurrent passes, and reproduced with signals.

**Symptom:** Every later pass failed, since the standby had the content of a snapshot that the source lacked.

**Cause:** Only a hold and an age of 30 s protected an unsent snapshot. A pass that was frozen after its export lost the hold when the source's owner restarted, and imported after another pass had deleted the snapshot.

**Fix:** A later snapshot [fences the earlier ones](../../decisions/backup-convergence.md#a-snapshot-that-was-not-sent). The hold and the age are gone.

**Cost:** The standby's lock lasts a round trip to the source longer. Of two concurrent passes, the earlier one can fail.

**Test:** `test_frozen_pass_commits_no_snapshot_that_another_has_deleted`. The earlier code fails it if the export lasts 31 s before the freeze.
