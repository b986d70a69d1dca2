# A backup chain restored stale data after a smaller snapshot

**Status:** fixed.

**Found by:** model-run testing of backups.

**Symptom:** After a failback from a standby that had missed a resize, the restored chain had old data where the source
had zeros.

**Cause:** The import of an increment left its base's data beyond the stream's size, where restores, clones and later
increments expect holes.

**Fix:** The importer discards that range within the import. Streams that 0.3.0 has exported thus import correctly; a
disk that it has imported from such a chain must be imported again.

**Cost:** None.

**Test:** `test_increment_that_is_smaller_than_its_base_discards_the_rest` in tests/integration/test_backup_stream.py.
