# An import reported success for a snapshot that a shard never made

**Status:** fixed.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** A shard was lost during an incremental import, and the loss was accepted. The import exited with 0, but
reads of that shard in the new snapshot gave `EIO`.

**Cause:** Only a write told the importer that a shard had lost its lock.

**Fix:** The importer confirms every lock before it commits, and otherwise rolls back. A loss after that affects the
snapshot like any existing one.

**Failed attempts:** None.

**Cost:** One more request to each shard. An import fails if a shard is unavailable for 30 s at its end.

**Test:** `test_increment_is_refused_if_a_shard_is_lost_before_its_commit`.
