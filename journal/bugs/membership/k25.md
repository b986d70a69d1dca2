# An API drain of only dead nodes was forgotten with its orchestrator

**Status:** fixed.

**Found by:** model-run reading of the journal.

**Symptom:** After a restart, or on another orchestrator, its state was `none`, and the node's volumes waited for the
grace period.

**Cause:** A drain is stored on its own nodes, which dead ones cannot do.

**Fix:** Three other nodes store it. Each orchestrator plans and reports it, and removes it once a node answers under
that name or the name has left the inventory. A cancellation removes it too.

**Cost:** `NodeIntent` and `SetIntentRequest` have new fields, which earlier versions ignore. A node that misses the
cancellation brings the drain of the still dead node back. Another orchestrator finishes the drain as if
`allow_shared_rack` were set, as a repair would.

**Test:** `test_drain_of_a_dead_node_outlasts_its_orchestrator_and_the_return_of_the_node` in
tests/integration/test_api_description.py, and `OrchestratorFinishesTheDrainThatPeersStoreAndForgetsItForANewDisk` in
tests/unit/orchestrator/stalled_operation_test.cpp.
