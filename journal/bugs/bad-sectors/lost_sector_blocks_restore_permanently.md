# One lost sector of a snapshot blocked its restore for good

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** The restore of the only snapshot, or the rollback of an import, stopped at a sector that both copies had lost.
The disk refused all I/O.

**Cause:** `copy_difference` could not pass a `corrupt` read.

**Fix:** It bisects the step down to the sector, and writes a lost extent there, whose reads fail until it is overwritten. A
read is `corrupt` only if no node that may hold the data failed to answer.

**Failed attempts:** At first `corrupt` alone decided. Model-run testing showed that a new mirror becomes complete with the
sector as lost while the former one reboots, and the restore then gave up a sector that still existed. It now waits until
every former copy is released or retired (`require_no_former_copy`; `BlockedRestore.*ThatIsDown` and `*IsRetired`).

**Cost:** A mutation can hold `lose_extent`. Such a restore replaces a readable sector of the current content with an
unreadable one.

**Test:** `BlockedRestore.SectorThatBothCopiesHaveLostStaysLostAndTheRestIsRestored`.
