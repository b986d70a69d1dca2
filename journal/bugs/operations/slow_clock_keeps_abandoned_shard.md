# An orchestrator's slow clock kept an abandoned shard

**Status:** fixed.

**Found by:** `GatewayCrash.PutIsAtomicAndLeaksNoSpaceShardOrQuota`, once other changes had shifted its random clock errors.

**Symptom:** A gateway crashed while it added a shard. The empty shard was still there four minutes later.

**Cause:** Its age was the difference between the wall clocks of the orchestrator and the gateway.

**Fix:** An orchestrator also counts a shard as abandoned once it has seen it unadopted for two minutes of its monotonic clock.

**Failed attempts:** None.

**Cost:** None.

**Test:** The same.
