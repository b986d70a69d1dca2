# A drain exited 0 while its node had the only readable copy of a sector

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** The mirror had a bad sector, and the frozen owner was drained and erased. The sector was lost.

**Cause:** A volume counted as drained once it was redundant, which ignores its damage and the release of the former
copy (R6).

**Fix:** `check_erasable` fails while a damaged volume has an unreleased copy on a node that answers, or while its
history lists an unresponsive one as a copy. The same holds for lost writes. `node retire` declares that the disk is
dead. The backfill sources would not do instead of the history: the next generation clears them.

**Cost:** A damaged volume with more than 32 generations blocks the drain of any dead node, until the range is
overwritten or that node is retired.

**Test:** `DrainFailsUntilTheFormerCopyHasSuppliedALostSector` and `LostSectorBlocksNoDrainOfARetiredOrUnrelatedNode` in
tests/unit/orchestrator/erasure_test.cpp. The original case now ends at the drain's exit status 1.
