# A stat of a growing mapped file deadlocked with ftruncate

**Status:** fixed. No release had it.

**Found by:** model-run testing of the FUSE fixes for 0.4.0.

**Symptom:** Both calls blocked until `umount -f`.

**Cause:** The truncation's reply awaited a raise of the size, whose invalidation awaited a writeback, which the truncation
blocked.

**Fix:** The invalidation is a separate step before the raise, and no truncation awaits it. The mount also awaits at most 32
notification threads of each kind, and one raise for each file.

**Cost:** None.

**Test:** `tests/integration/test_file_mapping_conflicts.py`:
`test_truncation_of_a_dirty_file_ends_beside_stats_and_another_mounts_appends`.
