# A put lost its lease while it waited for a busy data shard

**Status:** fixed.

**Found by:** a model-run review of the fix for [busy shards](busy_shard_overfills_root.md), and shown in the simulator.

**Symptom:** A put failed with 503 if its `OpenShardBlob` waited for over a minute behind the chunks of other puts.

**Cause:** The lease starts with `StageBlob`, but its renewals started only with the first chunk.

**Fix:** The gateway also renews the lease while the shard opens the blob.

**Failed attempts:** None.

**Cost:** None.

**Test:** `GatewayFault.PutKeepsItsLeaseWhileABusyShardOpensItsBlob`.
