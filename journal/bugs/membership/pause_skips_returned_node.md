# A pause exited 0 but skipped a node that had returned

**Status:** fixed.

**Found by:** model-run testing of drains.

**Symptom:** A node that was down during the request of a drain returned while no orchestrator ran. After `fhv drain
--pause`, the next orchestrator drained it.

**Cause:** `change_drain_settings` omitted a node without `is_draining`, although peers stored its drain.

**Fix:** It first transfers the stored drain to that node.

**Failed attempts:** None.

**Cost:** A query of all nodes if a selected one answers without a drain.

**Test:** `PauseReachesAReturnedNode` in tests/unit/orchestrator/peer_drain_test.cpp.
