# The third record of a deletion waited for the hourly audit

**Status:** fixed.

**Found by:** the simulator's check of convergence, in about one seed of 300.

**Symptom:** "a deletion lacks records". A deletion stayed on fewer than three nodes for up to an hour after the last fault.

**Cause:** The orchestrator reads the archived records hourly, and after a node's restart. An audit that missed the last holder, or had too few
nodes for the copies, was not repeated when a partition, a hung disk or a drain ended, since no node had restarted.

**Fix:** The reconciler records which nodes an audit has missed, and repeats it once one of them can store deletions, with the audit's backoff.

**Cost:** One more scan of the archived records after the return of a node that was away during an audit.

**Test:** `ArchivedRecord.LastHolderOfADeletionIsAuditedWhenItsPartitionEnds`.

**A wrong expectation beside it:** One further seed of 1,200 stopped all three holders of a cancelled claim, then drained and erased them. The check of the drains
accepts that, since no record is readable, but the check of convergence still demanded three. It now skips exactly the deletions whose holders had all stopped before the drain.
