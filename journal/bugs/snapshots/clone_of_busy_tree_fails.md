# The clone of a busy sharded tree failed after one repeated pull

**Status:** fixed.

**Found by:** model-run testing of clones during maintenance and moves.

**Symptom:** The command stalled for 30 s, and exited with `no reachable node holds the missing data`.

**Cause:** Before it repeated a pull, the creator described the data shard again, which raised the sequence to copy. The first copy finished at the old one, and the second asked it for the new one.

**Fix:** The sequence is fixed before the shard's first pull.

**Cost:** None.

**Test:** `ShardedTree.CloneResumesAPullFromADataShardThatChanges`.
