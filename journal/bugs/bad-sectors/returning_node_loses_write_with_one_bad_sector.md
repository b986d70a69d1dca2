# One bad sector lost a write that was made while the mirror's node was away

**Status:** fixed.

**Found by:** model-run testing of repairs during a maintenance and a failover. It also shows at 53698ab.

**Symptom:** The owner's sector of such a write was damaged. A read gave `EIO`, and after the node's return the
substitute's copy, the only intact one, was deleted.

**Cause:** `fetch_lost_extent` pulled all stamps up to that of the sector. A copy with a gap below it refuses that, and
the refusal counted as proof that it lacked the sector. So did any `busy`, such as that of a node without free
descriptors. A read did not ask an incomplete mirror for single sectors.

**Fix:** After such a refusal, it pulls the one stamp. Of the refusals with `busy`, only that for an uncovered range
proves anything. Transfers, releases, restores and reads share this function, and a read asks the incomplete mirror too.

**Failed attempts:** The simulation does not find this bug. A fault that damaged such a write just before a node's return
occurred 69 times in 1,500 seeds of the unfixed program without a violation, and was not kept.

**Cost:** A second request to a source that lacks the sector.

**Test:** `SubstituteMirror.*`.
