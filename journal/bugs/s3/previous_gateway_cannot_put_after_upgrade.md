# A gateway of 0.5 could not put large objects through upgraded nodes

**Status:** fixed.

**Found by:** model-run testing of upgrades. No release had the bug.

**Symptom:** In a split bucket whose deleted objects a snapshot held, every put above 128 KiB answered 507.

**Cause:** An upgraded data shard counted its snapshots and refused the blob. The gateway did not report those bytes, so the root kept
offering the shard.

**Fix:** A data shard counts its snapshots only if `OpenShardBlob` asks for it. The root sets that field and the gateway passes it on, so
both know the count.

**Cost:** Until both run 0.6, snapshots can overfill a data shard, as in 0.5.

**Test:** `DataShardCountsItsSnapshotsOnlyForAGatewayThatReportsThem` in `tests/unit/bucket/snapshot_space_test.cpp`.
