# A failover waited for a dead keeper after its drain

**Status:** fixed.

**Found by:** model-run testing of drains, on real processes.

**Symptom:** One of four hosts died and was drained. An owner crashed 3 s later, and I/O stopped.

**Cause:** Keepers were replaced after 10 s of silence, and the end of a drain did not consider them.

**Fix:** A node replaces a keeper as soon as it stores its drain, and [the drain waits for that](../../decisions/drain-table.md).

**Cost:** The drain of a dead node exits 1 if a running node lacks the quorum to replace it.

**Test:** `DrainedDuties.FailoverNeedsNoDeadKeeperAfterItsDrain`.
