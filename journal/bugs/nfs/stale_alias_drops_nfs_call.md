# The alias of an abandoned NFS resend dropped a new call

**Status:** fixed. Release 0.5 [replaces the mechanism](../../decisions/nfs-refusals.md).

**Found by:** model-run testing of the fix for [refused resends](refused_late_resend_runs_twice.md).

**Symptom:** A WRITE ran, its late resend was refused, and the client never retried it. Any time later, a new WRITE with the same
contents on that connection was acknowledged without effect.

**Cause:** The connection took the next call with those contents for the retry, and the owner answered it with the first result.

**Fix:** A call whose alias has run neither runs nor gets the first result. The owner stores `EIO` as its result, and the next equal
call runs. For a WRITE, the gateway then reads the range, and reports success if the file has the data.

**Failed attempts:** Returning the first result only to the connection's next change within 15 s still dropped a new call with that
timing. Forgetting the alias was rejected, since a delayed retry would then run twice.

**Cost:** The true retry of a resend that had run [can get `NFS3ERR_IO`](first_nfs_retry_fails_the_others.md). A new WRITE that
succeeds by the comparison leaves the file's times unchanged.

**Test:** `test_late_resends_that_meet_a_detached_tree_run_once` in `tests/integration/test_nfs_resends.py`.
