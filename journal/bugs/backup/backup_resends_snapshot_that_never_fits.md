# A pass resent a failed snapshot for ever

**Status:** fixed.

**Found by:** a model-run test of backups, with the programs as separate processes.

**Symptom:** After one increment that did not fit on the standby, or one lost sector in a file tree, nothing newer was backed up, even after the file's deletion.

**Cause:** A pass first resent the snapshot of a failed attempt, and dropped it only for the error `corrupt`. A tree reports a lost sector as `io_error`.

**Fix:** A pass sends only a snapshot that it has just made, and deletes unsent ones whatever the error ([decision](../../decisions/backup-convergence.md)).

**Cost:** A volume that keeps failing gets a snapshot created and deleted in each pass.

**Test:** `test_snapshot_that_does_not_fit_is_replaced` and `test_concurrent_passes_keep_a_shared_snapshot` in `tests/integration/test_standby_convergence.py`.
