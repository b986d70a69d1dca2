# A restore's space check omitted the backfill, and restores that replace a blocked one

**Status:** fixed.

**Found by:** a model-run review of [K24](k24.md). Both cases were reproduced in the simulator only.

**Symptom:** A restore that waited for a node was replaced by one that did not fit, so the volume then waited for space.
And a restore began although its new mirror had room for either the restore or the backfill.

**Cause:** The replacement skipped the check. The check used the free bytes of a mirror that had yet to receive its copy.

**Fix:** The check adds what the volume's incomplete mirrors lack. A replacement is refused if it does not fit and the
blocked restore does. One that lacks space can still be replaced by any other, since only that lets its snapshot be deleted.

**Cost:** Such restores now fail with `no_space`. A replacement takes up to two measurements.

**Test:** `BlockedRestore.RestoreIsRefusedIfThePendingBackfillNeedsItsSpace`, `IsNotReplacedByARestoreThatDoesNotFit` and
`ThatLacksSpaceIsReplacedSoThatItsSnapshotCanBeDeleted`.
