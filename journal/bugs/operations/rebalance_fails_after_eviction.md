# A rebalance exited 1 if a copy that it had placed moved again

**Status:** fixed.

**Found by:** a suspicion from a nearly full fleet, whose orchestrator evicts copies, and then the simulator.

**Symptom:** "1 of 8 moves were refused, aborted or cancelled", although all had succeeded.

**Cause:** The command inferred each move's result from the volume's copies at the end of the round.

**Fix:** It records the success in the pass that first sees it.

**Cost:** None. A copy that leaves again between two passes still counts as a failure.

**Test:** `DrainTiming.RebalanceSucceedsIfAPlacedCopyIsMovedAgain`, in which an operator's move stands in for the eviction.
