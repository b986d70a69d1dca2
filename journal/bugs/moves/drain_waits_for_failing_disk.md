# A drain ran at the speed of the failing disk

**Status:** fixed.

**Found by:** model-run testing of the store's fixes.

**Symptom:** With 4 MiB of bad sectors, a drain took 283 s instead of 1.3 s. No release had it.

**Cause:** The comparison of k11.md read every byte of the copy that leaves.

**Fix:** A slow source yields to the other copy.

**Cost:** That drain takes 3.5 s.

**Test:** `MovedData.ComparisonDoesNotWaitForASlowDiskOfTheCopyThatLeaves`.
