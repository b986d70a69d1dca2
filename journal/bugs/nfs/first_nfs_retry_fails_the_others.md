# The first retry of several refused NFS resends fails the others

**Status:** fixed.

**Found by:** model-run testing of the fix for [abandoned resends](stale_alias_drops_nfs_call.md).

**Symptom:** Eight WRITEs run, and their late resends are refused mid-move. The first retry succeeds, and seven get `NFS3ERR_IO`.
Each has taken effect once.

**Cause:** Every successful change made the connection's other aliases ambiguous, also a retry that only got its stored result.

**Fix:** A refused change [is discarded and resent under the same id](../../decisions/nfs-refusals.md), so aliases no longer exist.

**Partial fix of 0.4:** The gateway compares a WRITE with the file, so all eight succeed. None exists for a call whose effect was undone.
Take a REMOVE that has run, whose name was created again, and whose resend was refused. Its retry and a new REMOVE of that name have the same
bytes and timing. The first must not run, and the second must not succeed without running, so only an error is safe for both.

**Failed attempts:** Returning the stored result [dropped new calls](stale_alias_drops_nfs_call.md), even when limited to the next
change within 15 s. Not tried: comparing other calls than WRITE with the tree.

**Cost:** See [the decision](../../decisions/nfs-refusals.md).

**Test:** `test_discarded_resend_of_a_replaced_write_gets_its_first_reply` in `tests/integration/test_nfs_resends.py`.
