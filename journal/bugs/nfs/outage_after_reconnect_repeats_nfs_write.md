# An outage right after an NFS reconnection made resends run twice

**Status:** fixed. Release 0.5 [replaces the mechanism](../../decisions/nfs-refusals.md).

**Found by:** model-run testing of NFS.

**Symptom:** The network failed for about 7 s right after Linux's client had reconnected. The remaining resends then ran again,
over acknowledged writes.

**Cause:** 5 s without input, or 4,096 calls, counted as proof that all later calls were new, so their stored results were ignored.

**Fix:** Only a mount, or a transaction id that is 65,536 from the connection's first, lets the owner ignore a stored result. That
number is Linux's limit on unanswered calls. The 5 s now only permit `NFS3ERR_JUKEBOX`, which P5 requires eventually. They do not
pass while TCP keepalive probes are unacknowledged, and never for an id before the connection's first.

**Failed attempts:** None. Probes alone were rejected, since a proxy acknowledges them.

**Cost:** [K3](k3.md) applies for longer. One probe per second during the resend period. If a proxy hides an outage, and the
tree is mid-move when it ends, a gateway without `--retry-timeout` can still [refuse a resend](refused_late_resend_runs_twice.md).

**Test:** `test_late_resends_that_meet_a_detached_tree_run_once` in `tests/integration/test_nfs_resends.py`.
