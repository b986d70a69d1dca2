# An NFS call that its resend overtakes fails the next equal call

**Status:** open.

**Found by:** model-run testing of the fix for [refused resends](bug-refused_late_resend_runs_twice.md).

**Symptom:** A proxy delays a REMOVE. Its resend arrives first on a new connection, and waits for a move, which refuses the original.
The resend then runs. The next REMOVE of that name gets `NFS3ERR_IO`, without effect.

**Cause:** The resend looked for a shared alias before the refusal recorded one, so `remove_shared_alias` skips it.

**Fix:** None.

**Failed attempts:** None was made.

**Cost:** None.

**Test:** `overtaken_nfs_call_leaves_alias.py` in `tests/known_bugs`.
