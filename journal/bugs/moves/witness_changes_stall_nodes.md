# The witness changes of a large drain stalled the cluster

**Status:** fixed.

**Found by:** a rerun of the stress test of [drain_of_many_shards_stalls_nodes](drain_of_many_shards_stalls_nodes.md).

**Symptom:** The drain of a node with 12,288 roles had not ended after 60 s. Another node logged 22,268 failovers, and an
unrelated disk completed no write for 19 s.

**Cause:** Each volume asks its new witness for its status, and each such request visited all volumes of that node. That took
three quarters of the event loop's time, in passes so long that probes timed out. Each failover then asked for more statuses.

**Fix:** The requests of one pass share one status, which is computed after they have all arrived. That drain then took 18 s,
with no failover and a longest stall of 0.5 s, on a loaded machine.

**Failed attempts:** None.

**Cost:** None.

**Test:** `NodeStatusRequests.ShareOneStatusThatFollowsTheirArrival`.
