# A rack's API drain disappeared when a rebooted node returned under a new orchestrator

**Status:** fixed.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** A node was down at the `PUT`, and the orchestrator was replaced. When the node returned, the state became
`none`, and the node got new volumes.

**Cause:** The orchestrator deleted the drain that peers stored for a node once that answered, without storing the
intent on it.

**Fix:** The stored drain has the node's ids and the drain's settings. `reconcile_draining_peers` stores the intent on a
node with such an id before it ends the stored drain. A new disk is not cordoned, unless no node knew an id under the
name.

**Failed attempts:** None.

**Cost:** The node can gain a role until an orchestrator's next scan. The state is `draining` until it has lost that
role again.

**Test:** `test_returning_node_gets_its_drain_from_another_orchestrator` in tests/integration/test_api_drains.py.
