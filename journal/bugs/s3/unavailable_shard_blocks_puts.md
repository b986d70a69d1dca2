# Each put waited the retry timeout for each dead data shard

**Status:** fixed.

**Found by:** model-run testing of connectors.

**Symptom:** The AWS CLI timed out with three data shards down.

**Cause:** `OpenShardBlob` had the timeout of any request, and only the one put remembered the failure.

**Fix:** It has 3 s. The gateway thread then avoids the shard for 30 s, and adds a shard if it still does not answer
after that.

**Cost:** A put also avoids a shard that takes over 3 s to answer. For the first 30 s of an outage, other shards can
exceed their size.

**Test:** `PutsAvoidADeadShardAndThenAddAnother` in `tests/unit/bucket/gateway_fault_test.cpp`.
