# A drain succeeded for running nodes that never stored their cordon

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** `fhv drain` could not reach two running nodes, because of stale addresses or a firewall, and exited 0. A
new volume got both copies there, and erasing the nodes lost it.

**Cause:** A node that did not answer the command counted as dead. The drain also ended if a node answered the last scan
but had not stored the intent before it.

**Fix:** `check_live_volumes` makes the other nodes probe each unresponsive one, as a retirement does. One that they
reach must report, through a peer, that it is cordoned and has no role. That covers the API, the dashboard and `cluster
remove-node`. The drain stores its intent through that peer, and ends only after a scan in which each of its answering
nodes has the intent.

**Failed attempts:** Failing the drain whenever a peer reaches the node broke the fault test
`test_drain_empties_a_node_that_only_its_peers_reach`.

**Cost:** The drain of a host without power ends a second later. `SetIntentRequest` has one more field. If only peers
before 0.4.0 reach the node, it must be reconnected or stopped.

**Test:** `DrainCordonsNodesThatOnlyPeersReach` and `DrainFailsWhileANodeAnswersScansWithoutItsCordon` in
tests/unit/orchestrator/erasure_test.cpp; `test_drain_cordons_running_nodes_with_stale_addresses` in
tests/integration/test_cluster_files.py.
