# A nearly full node dropped its stale copy before the rebuild found a bad sector

**Status:** fixed.

**Found by:** a model-run review of the source and the journal.

**Symptom:** A node without space for a second copy was rebuilt, and a sector that only its stale copy held intact was lost.

**Cause:** `delete_when_released` dropped the quarantined copy as soon as the owner had answered. The owner had then taken
only the sectors that it already knew to be lost.

**Fix:** `trim_quarantined_copy` has a source read each range, and then frees that range except for what was unreadable. The
remainder is released like any quarantined copy, after the rebuild. A sector that goes bad on the only complete copy between
that read and the rebuild is still lost, as during any backfill.

**Cost:** On such a node, the old data crosses the link twice. No format or protocol change.

**Test:** `StaleCopy.NodeWithoutSpaceForASecondCopySuppliesABlockWhoseDamageIsNotKnownYet`.
