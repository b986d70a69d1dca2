# A tree's clone was unreadable while a node of 0.5 owned its root

**Status:** fixed.

**Found by:** model-run testing of the rolling upgrade from 0.5.0.

**Symptom:** `volume create --from-snapshot` succeeded, but no read of an offloaded byte returned.

**Cause:** Upgraded owners stored the holder's key with every first blob. A copy then refused reads until the root's owner adopted the blobs, which 0.5 never does.

**Fix:** The clone's creator stores that key in the source's shards, and only once the common level `release_0_6` is recorded, which it attempts first. This also protects the shards that 0.5 wrote.

**Cost:** One write per data shard and batch of clones. A clone that is made during the upgrade, or by a command of 0.5, serves its source's later blobs until its first sweep, as in 0.5.0.

**Test:** `ShardedTree.CloneIsReadableWithoutASweepWhileANodeHasThePreviousLevel`, and with 0.5.0 `test_clones_are_readable_before_and_after_the_last_upgrade`.
