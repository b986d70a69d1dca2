# A former copy on a node of 0.2.0 deleted the only intact version of a sector

**Status:** fixed.

**Found by:** simulator seed 6000065 on an intermediate commit. That run was not replayed. With mixed versions and frequent
corruption forced, 5 of about 9,500 seeds failed with a lost sector; the trace of seed 6003564 shows this cause.

**Symptom:** The owner had an unreadable sector, and its mirror, on 0.2.0, was down. The new mirror stored the sector as lost.
The former mirror returned and deleted its copy, so the sector stayed lost.

**Cause:** Since 0.3 a copy is complete although it has lost extents, and takes them from a former copy when that asks for its
release. Version 0.2.0 does not ask: it deletes once both copies report that they are complete.

**Fix:** An exchange says whether its sender asks. To any other sender, a copy reports that it is complete only after it has
taken its lost sectors from that node.

**Failed attempts:** None.

**Cost:** While a volume is damaged, the exchanges of an earlier version's former copy wait for those reads.

**Test:** `DoubleDamage.ReturningCopyThatSendsNoReleaseRequestSuppliesTheLostBlock`.
