# A shared alias outlives its NFS call, and fails an equal new call

**Status:** fixed.

**Found by:** model-run testing of the fix for [refused resends](refused_late_resend_runs_twice.md).

**Symptom:** A change is refused mid-move, the connection breaks before the client reads the refusal, and the resend runs through
another gateway. That address's next equal call through the first gateway gets `NFS3ERR_IO`, even after a new mount. It has no
effect, and succeeds if it is repeated.

**Cause:** The first gateway still expects a retry, so `SharedAliases` gives the new call the id of the refused one, which has run.

**Fix:** A refused change [is discarded and resent under the same id](../../decisions/nfs-refusals.md), so aliases no longer exist.

**Failed attempts:** Giving no shared alias to a call that follows a mount ended the error. But Linux shares one connection between its
mounts, so a retry can follow a mount too, and with that change it ran twice. Not tried: an expiry, after which a delayed retry
would run twice too.

**Cost:** See [the decision](../../decisions/nfs-refusals.md).

**Test:** `test_late_resends_that_meet_a_detached_tree_run_once` in `tests/integration/test_nfs_resends.py`.
