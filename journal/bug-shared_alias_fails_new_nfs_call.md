# A shared alias outlives its NFS call, and fails an equal new call

**Status:** open.

**Found by:** model-run testing of the fix for [refused resends](bug-refused_late_resend_runs_twice.md).

**Symptom:** A change is refused mid-move, the connection breaks before the client reads the refusal, and the resend runs through
another gateway. That address's next equal call through the first gateway gets `NFS3ERR_IO`, even after a new mount. It has no
effect, and succeeds if it is repeated.

**Cause:** The first gateway still expects a retry, so `SharedAliases` gives the new call the id of the refused one, which has run.

**Fix:** None.

**Failed attempts:** Giving no shared alias to a call that follows a mount ended the error. But Linux shares one connection between its
mounts, so a retry can follow a mount too, and with that change it ran twice. Not tried: an expiry, after which a delayed retry
would run twice too.

**Cost:** None.

**Test:** `shared_alias_fails_new_nfs_call.py` in `tests/known_bugs`. The attempt fails
`test_retry_of_a_refused_late_resend_does_not_run_after_a_second_mount` in `tests/integration/test_nfs_resends.py`.
