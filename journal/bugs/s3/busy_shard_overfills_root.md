# Puts took a busy data shard for dead, and overfilled the root

**Status:** fixed.

**Found by:** model-run testing of buckets on limited links.

**Symptom:** With 32 concurrent puts at 100 Mbit/s and shards of 64 MiB, the root grew to 408 MiB. 0.3.0 did not have it.

**Cause:** The [timeout for dead shards](unavailable_shard_blocks_puts.md) also ended an `OpenShardBlob` that waited 3 s
behind other puts' chunks.

**Fix:** A put waits for as long as the shard's owner answers polls as attached. A dead shard still costs 3 s.

**Failed attempts:** None.

**Cost:** One poll per second of waiting.

**Test:** `GatewayFault.PutWaitsForABusyShardThatAnswersPolls`.
