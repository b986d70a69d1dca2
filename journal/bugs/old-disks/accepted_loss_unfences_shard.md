# An accepted loss readmitted a fenced holder on one shard

**Status:** fixed.

**Found by:** model-run testing of the connectors.

**Symptom:** After `accept-loss` of a further shard, a fenced holder's open connection wrote to it.

**Cause:** The loss included the shard's `Fence`, which nobody sent again.

**Fix:** After an accepted loss, a further shard rejects modifications until a writer brings an attachment that it has
read from the root since it learned of that loss.

**Cost:** That first write needs the root. A new key and appended fields. Gateways of 0.3.0 are trusted as before.

**Test:** `SnapshotLoss.FencedHolderStaysFencedOnAShardThatLostTheTakeover`.
