# The retry of a refused NFS resend runs twice

**Status:** fixed.

**Found by:** a model-run review of the fix for [late resends](outage_after_reconnect_repeats_nfs_write.md).

**Symptom:** A call runs, and its reply is lost. After the reconnection, a proxy hides an outage of over 5 s, or 4,096 other calls
precede the resend. The tree is mid-move by then, so the resend gets `NFS3ERR_JUKEBOX`. The client repeats it under a new transaction
id, and it runs over later writes.

**Cause:** Such a resend has the same bytes and timing as the new call of an idle client, which P5 requires to be refused. Only the
tree's stored results tell them apart, and a detached tree serves no request.

**Fix:** A refused change [is discarded and resent under the same id](../../decisions/nfs-refusals.md), so aliases no longer exist.

**Partial fix of 0.4:** The connection remembers the id of each refused change that is not proven to be new. The next call with the same
contents carries it as `RequestId::alias`, and the owner [does not run it](stale_alias_drops_nfs_call.md) if that id has a result. `SharedAliases` keeps a copy
for the other connections of that address until such a call has an outcome. Without that copy, a reconnection still ran it twice.

**Failed attempts:** None was built. Never refusing an unproven change would end the bug, but Linux reconnects after 5 idle minutes, so
most changes would then [wait during a move](../moves/k18.md), against P5 and `test_resend_period_ends_while_a_call_waits`. Otherwise no fix exists for another
gateway. Gateways have no storage, and a detached tree cannot record the refusal. That gateway and the tree therefore see the same calls as for
a new REMOVE of a reused name, which must run.

**Cost:** See [the decision](../../decisions/nfs-refusals.md).

**Test:** `test_late_resends_that_meet_a_detached_tree_run_once` in `tests/integration/test_nfs_resends.py`.
