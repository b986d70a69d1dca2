# An incremental import that did not fit could not roll back

**Status:** fixed.

**Found by:** model-run testing of the core.

**Symptom:** An increment discarded 100 MiB and overwrote the next 500 MiB, which filled both nodes. Its rollback failed
with `no_space`, and the disk refused all I/O.

**Cause:** A rollback must allocate each discarded range again, and the import's later writes had taken that space.

**Fix:** The importer sends its punches only after the whole stream is verified and written. Before that, a rollback
only overwrites and frees. Since 0.5.0, the shards apply them only after the commit ([K24](k24.md)).

**Failed attempts:** None.

**Cost:** The importer keeps each hole of the stream in memory. Its writes cannot use the space that its punches free.

**Test:** `test_increment_that_discards_and_does_not_fit_is_rolled_back`.
