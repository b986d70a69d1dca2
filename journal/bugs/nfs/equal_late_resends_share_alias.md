# Of two equal late NFS resends on one connection, the second runs twice

**Status:** fixed.

**Found by:** model-run testing of the fix for [refused resends](refused_late_resend_runs_twice.md), with a scripted client.

**Symptom:** Two equal calls have run, and both replies are lost. Their resends arrive over 5 s late, and a move refuses them. The
second retry runs again, and removes another client's later file.

**Cause:** `prepare_mutation` takes the second resend for the retry of the first, which has the same bytes. One alias remains for two calls.

**Fix:** A refused change [is discarded and resent under the same id](../../decisions/nfs-refusals.md), so aliases no longer exist.

**Failed attempts:** Letting every unproven call that takes an alias wait for the move ended the bug. But true retries then wait too,
against P5, and six cases in `test_nfs_resends.py` failed.

**Cost:** See [the decision](../../decisions/nfs-refusals.md).

**Test:** `test_late_resends_that_meet_a_detached_tree_run_once` in `tests/integration/test_nfs_resends.py`.
