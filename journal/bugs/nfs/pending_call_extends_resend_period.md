# A pending NFS call extended the resend period

**Status:** fixed. Release 0.5 [replaces the mechanism](../../decisions/nfs-refusals.md).

**Found by:** the fault campaign with seed 2, in one of four runs.

**Symptom:** 28 s after a gateway's restart, a new RENAME waited for a detached tree instead of being refused (P5). No
release had it.

**Cause:** The fix of gateway_pause_counts_as_idle.md counted no time while a call was in progress. That connection
had 3.4 s without one, so its calls were still possible resends.

**Fix:** All time in which the gateway reads and has no input counts, as in 0.3.0. A client resends without awaiting
replies.

**Cost:** None.

**Test:** `test_late_resends_that_meet_a_detached_tree_run_once` in `tests/integration/test_nfs_resends.py`.
