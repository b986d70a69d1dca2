# A writeback repeated old stores after a conflict

**Status:** fixed. No release had it.

**Found by:** model-run testing of the FUSE fixes for 0.4.0.

**Symptom:** A later `msync` of the same page overwrote another mount's newer write.

**Cause:** A conflicting writeback wrote its stores, but did not update the page's snapshot.

**Fix:** The snapshot is updated whenever the stores were written.

**Cost:** None.

**Test:** `tests/integration/test_file_mapping_conflicts.py`: `test_writeback_after_a_conflict_does_not_repeat_its_stores`.
