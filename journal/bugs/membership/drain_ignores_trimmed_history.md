# A drain overlooked a former copy that the history no longer listed

**Status:** fixed.

**Found by:** a model-run review of the drain's checks.

**Symptom:** In the simulated cluster, the drain of an unresponsive node with a sector's only copy succeeded 32
generations later.

**Cause:** `check_former_copies` took a history that starts at generation 1 as complete, but trimming can keep that
entry and drop later ones.

**Fix:** A history with any gap counts as truncated.

**Cost:** While such a volume has a lost sector, any unresponsive node must return or be retired before its drain ends.

**Test:** `Erasure.DrainFailsForAFormerCopyThatWasTrimmedFromTheMiddleOfTheHistory`.
