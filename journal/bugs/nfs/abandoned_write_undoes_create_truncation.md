# An abandoned WRITE extended a file that a CREATE had truncated

**Status:** fixed.

**Found by:** model-run testing of NFS.

**Symptom:** A WRITE from a closed connection took effect in a file that a later UNCHECKED CREATE had truncated.

**Cause:** The footprint of a truncating `Create` ended at the old size.

**Fix:** It covers the whole file. So does that of `Allocate`, which had the same omission.

**Cost:** None measured.

**Test:** `test_abandoned_write_does_not_undo_a_truncating_create` in `tests/integration/test_nfs_resends.py`.
