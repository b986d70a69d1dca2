# Writes that two nodes held between them were reported as lost

**Status:** fixed.

**Found by:** the simulation, seed 880214936 at 53698ab.

**Symptom:** After a failover and one old disk, the volume refused I/O and asked for `accept-loss`.

**Cause:** The new owner had a gap, and later writes. The superseded copy held the gap, but had removed its tombstones,
so the owner could neither pull the gap nor start again from that copy.

**Fix:** The owner then fails over to the superseded copy, which merges the later writes (R12). The seed passes with
this change alone.

**Cost:** None.

**Test:** `StalledFailover.SupersededCopyThatLacksTombstonesMergesTheLaterWrites`.
