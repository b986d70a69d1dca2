# SQLite with mmap_size lost rows across mounts

**Status:** fixed.

**Found by:** model-run testing of the FUSE fixes for 0.4.0.

**Symptom:** 21 of 40 committed rows remained.

**Cause:** SQLite reads its change counter through the mapping after it locks, and a lock dropped no cached page.

**Fix:** Before it grants a lock, `drop_outdated_pages` invalidates the file's pages if another client has changed it.

**Cost:** One more round trip for each lock of a mapped file.

**Test:** `tests/integration/test_file_mapping_conflicts.py`: `test_sqlite_with_mapped_reads_keeps_the_rows_of_two_mounts`.
