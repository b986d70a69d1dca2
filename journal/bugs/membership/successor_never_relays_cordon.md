# A new orchestrator never cordoned a drained node through a peer

**Status:** fixed.

**Found by:** model-run testing of drains.

**Symptom:** Only peers reached a node of a drained rack. After a restart of the orchestrator, the state stayed `draining`,
and the node got new volumes.

**Cause:** Only `drain_nodes` relayed the intent. `reconcile_draining_peers` skipped a node without a status.

**Fix:** It relays the intent after each scan. Until then, placement skips the node because of the stored drain.

**Failed attempts:** None.

**Cost:** While a drained node is unresponsive, each scan of an orchestrator makes every node probe it.

**Test:** `OrchestratorRelaysItToANodeThatOnlyPeersReach` in tests/unit/orchestrator/peer_drain_test.cpp.
