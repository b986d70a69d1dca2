# A restore's space check examined a dead mirror instead of its successor

**Status:** fixed.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** The mirror of an idle sharded disk was dead, and the witness full. A restore passed its check and blocked
with `no_space`, so the disk refused all I/O.

**Cause:** An idle shard fails over at its next request, which followed the scan of the space check.

**Fix:** Every shard gets a request before that scan.

**Failed attempts:** None.

**Cost:** One more request to each shard.

**Test:** `ShardedRestore.IsRefusedIfAnIdleShardFailsOverToAFullWitness`.
