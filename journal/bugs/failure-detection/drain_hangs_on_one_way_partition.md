# An owner without outgoing connections could not be drained

**Status:** fixed.

**Found by:** model-run testing of the operator's commands.

**Symptom:** The drain waited indefinitely for a `recovering` volume.

**Cause:** That of [one_way_partition_no_failover](one_way_partition_no_failover.md). The planners also reported
only nodes that did not answer them.

**Fix:** A drain reports an owner that is `recovering` while its mirror is `attached`, so the failover needs no client.

**Cost:** None.

**Test:** `StalledFailover.IdleOwnerThatCannotCallItsPeersIsDrained`.
