# A second refusal replaced the alias of an NFS resend, which then ran twice

**Status:** fixed. Release 0.5 [replaces the mechanism](../../decisions/nfs-refusals.md).

**Found by:** model-run testing of the fix for [refused resends](refused_late_resend_runs_twice.md).

**Symptom:** A REMOVE ran, and its late resend was refused mid-move. The client reconnected, and its retry was refused too. The next
retry removed a later file of that name.

**Cause:** The first retry was not proven to be new, so its connection stored its id as the alias. That id had never run, and took
precedence over the shared alias of the resend.

**Fix:** A change that has a shared alias and is not proven to be new counts as a possible resend, so it is not refused. Either id may have
run, and a retry can carry only one.

**Failed attempts:** None.

**Cost:** Such a change waits for the end of the move instead of getting `NFS3ERR_JUKEBOX`.

**Test:** `test_late_resends_that_meet_a_detached_tree_run_once` in `tests/integration/test_nfs_resends.py`.
