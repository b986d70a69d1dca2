# An NFS call that its resend overtakes fails the next equal call

**Status:** fixed.

**Found by:** model-run testing of the fix for [refused resends](refused_late_resend_runs_twice.md).

**Symptom:** A proxy delays a REMOVE. Its resend arrives first on a new connection, and waits for a move, which refuses the original.
The resend then runs. The next REMOVE of that name gets `NFS3ERR_IO`, without effect.

**Cause:** The resend looked for a shared alias before the refusal recorded one, so `remove_shared_alias` skips it.

**Fix:** A refused change [is discarded and resent under the same id](../../decisions/nfs-refusals.md), so aliases no longer exist.

**Failed attempts:** None was made.

**Cost:** See [the decision](../../decisions/nfs-refusals.md).

**Test:** `test_call_that_its_resend_overtakes_does_not_fail_an_equal_new_call` in `tests/integration/test_nfs_resends.py`.
