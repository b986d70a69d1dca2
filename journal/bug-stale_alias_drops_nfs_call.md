# The alias of an abandoned NFS resend dropped a new call

**Status:** fixed.

**Found by:** model-run testing of the fix for [refused resends](bug-refused_late_resend_runs_twice.md).

**Symptom:** A WRITE ran, its late resend was refused, and the client never retried it. Any time later, a new WRITE with the same
contents on that connection was acknowledged without effect.

**Cause:** The connection took the next call with those contents for the retry, and the owner answered it with the first result.

**Fix:** An alias becomes ambiguous 15 s after its latest refusal, or once another change has succeeded on the connection. If such an
alias has run, the call neither runs nor succeeds: it gets `NFS3ERR_IO`, once. A new call that is the connection's next change within
those 15 s has the bytes and the timing of the retry, and is still taken for it.

**Failed attempts:** None. Forgetting the alias was rejected, since a delayed retry would then run twice.

**Cost:** One appended field. The true retry of a resend that had run can get `NFS3ERR_IO` instead of the first reply.

**Test:** `test_call_that_may_follow_an_abandoned_resend_fails_once` in `tests/integration/test_nfs_resends.py`.
