# A clone was placed by the size of its source's current content

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** A small clone was refused for lack of space, and a large one filled a small node.

**Cause:** `DescribeCut` returned the allocated bytes of the head.

**Fix:** A cut records the allocated bytes when it is made, also in a full import.

**Cost:** `CutRecord` has an appended field. Cuts of version 0.3 still use the estimate from the head.

**Test:** `DiskSnapshot.CutIsDescribedByItsOwnSize`.
