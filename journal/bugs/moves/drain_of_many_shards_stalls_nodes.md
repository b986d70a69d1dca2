# The drain of a node with thousands of empty shards stalled the cluster

**Status:** fixed.

**Found by:** model-run stress testing.

**Symptom:** With 8,192 copies on the node, the drain had not ended after 150 s, and the other nodes failed over
thousands of times.

**Cause:** A planner sent all seeds at once, although a destination accepts 256, and repeated the refused ones. Each
seed made the destination visit all its volumes.

**Fix:** A planner sends a destination only as many seeds as it accepts, and the check of a seed visits only the
volumes with incoming moves.

**Cost:** The further moves start with later passes.

**Test:** `DrainSendsNoMoreSeedsThanADestinationAccepts` in tests/unit/orchestrator/stalled_operation_test.cpp.
