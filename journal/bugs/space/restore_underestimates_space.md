# The space check underestimated the restore of small files

**Status:** fixed.

**Found by:** model-run testing of the core.

**Symptom:** The restore of 20,000 files of 100 bytes passed its check with 5 MB free, filled both nodes, and left the
tree refusing I/O.

**Cause:** The check counted only keys, values and data. Each index entry has an overhead, and a store counts its index
twice.

**Fix:** `MeasureRestore` also estimates the index entries that the restore writes or moves to a layer. A restore that
only overwrites still needs no free bytes.

**Failed attempts:** None.

**Cost:** The estimate ignores compression, so it refuses some restores that would just fit. Those files now need 18 MB.

**Test:** `test_restore_of_small_files_finishes_once_its_space_check_passes`.
