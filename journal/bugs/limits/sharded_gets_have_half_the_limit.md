# A bucket's data shards ran at half of its limit

**Status:** fixed.

**Found by:** model-run testing of the known limits.

**Symptom:** Gets from data shards ran at 1.0 MiB/s under a limit of 2. Puts were charged twice too.

**Cause:** The range charged a chunk when it located or admitted it, and the data shard reported the same bytes.

**Fix:** A data shard charges no chunk of an operator's credential. It still charges a tenant's export, which could skip the range.

**Cost:** An owner with a limit decodes each bucket command once more.

**Test:** `LimitedBucket.ChunksOfADataShardAreChargedOnce`.
