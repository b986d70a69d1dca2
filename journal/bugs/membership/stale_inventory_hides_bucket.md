# Volumes on added nodes counted as deleted during the rollout of cluster.toml

**Status:** fixed.

**Found by:** model-run testing of the connectors.

**Symptom:** With the old file, a gateway answered `NoSuchBucket`, a write to a new shard got `EIO`, and `key revoke`
and `tenant quota` exited 0 without reaching the bucket.

**Cause:** The locator asked the name index only if a known node had not answered.

**Fix:** It asks the index whenever it finds no live record. An entry that no record contradicts makes it search once
more, and then fail as retryable with the advice to update cluster.toml. Without an index, or during its rebuild, the
known nodes still decide a search by name.

**Cost:** Two more round trips for a name that does not exist. The name of a creation that left no record gives a
retryable error until the index drops it, as it already did while any node was down.

**Test:** `StaleInventoryTest.VolumeOnUnlistedNodesIsNotReportedAsAbsent` in `tests/unit/client`.
