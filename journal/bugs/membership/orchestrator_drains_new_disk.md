# An orchestrator aborted the moves to a disk that had just been replaced

**Status:** fixed.

**Found by:** `test_disk_is_replaced_under_load`, after the fix of
[drained_dead_node_gets_volume](drained_dead_node_gets_volume.md).

**Symptom:** `fhv rebalance` exited 1 just after the start of the new node. The orchestrator logged "abort move to n3, which
is draining".

**Cause:** Until its next probe and scan, the orchestrator took the name for that of the drained, unresponsive node. The
owners already reported moves to the new one.

**Fix:** If a volume depends on an unresponsive draining node, the orchestrator queries that node after reading the volumes,
and scans again if it answers without a cordon.

**Failed attempts:** None.

**Cost:** Up to 0.5 s per pass of an orchestrator while volumes depend on a draining node whose host does not reply.

**Test:** `StoredDrain.OrchestratorKeepsTheMovesToANewDiskThatItHasNotProbedYet`.
