# A fill just after a snapshot's deletion corrupted the remaining snapshot

**Status:** fixed.

**Found by:** model-run testing of a lead from the code.

**Symptom:** After a failover to an outdated copy, a snapshot returned the content of a deleted, earlier one.

**Cause:** The new owner fills its gap up to the committed sequence before it fetches the tail. Its source had applied a
later change of the set of snapshots, and the store ignored a set with a stamp above its applied sequence. It merged the
data without the layer of the remaining snapshot.

**Fix:** From such a set, the store takes the snapshots up to its applied sequence, stamped with the newest of them.
That omits only snapshots whose deletion is committed. A batch without changes now passes its set on too. Refusing the
batch was no option: the source can be the only complete copy.

**Cost:** None.

**Test:** `LayeredCopy.BatchFromALaterSetOfSnapshotsKeepsTheLayersOfTheGap`.
