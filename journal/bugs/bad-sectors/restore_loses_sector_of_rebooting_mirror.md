# A restore gave up a sector that a rebooting mirror held

**Status:** fixed.

**Found by:** model-run testing of the store's fixes.

**Symptom:** With one bad sector on the owner and the mirror down for seconds, a restore exited 0, and that sector then
gave `EIO`. No release had it.

**Cause:** The first fix of lost_sector_blocks_restore_permanently.md took `corrupt` for final.

**Fix:** The restore waits until every former copy is released or retired.

**Cost:** Such a restore needs that node, or its retirement.

**Test:** `BlockedRestore.*ThatIsDown` and `*IsRetired`.
