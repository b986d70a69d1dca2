# The orchestrator refills the node that a drain is clearing

**Found by:** a test of the core, with nodes that were 68% full.

**Symptom:** A drain that had to make room never ended. One volume changed its generation 98 times.

**Cause:** The drain's moves took other nodes above 75%. The orchestrator unloaded those onto the emptiest node, which was the one being cleared.

**Fix:** Evictions are balancing, and [yield to a drain](../../decisions/transfer-classes.md). While an unpaused drain's node has copies, only nodes above 90% are unloaded, and a drain fills none that far.
A reservation on the cleared node was not built: it would take the space from that node's tenants, and leave the other moves pointless.

**Cost:** During a drain, also a blocked one, a growing node is unloaded later.

**Test:** `PlannerTest.EvictionYieldsToADrainUnlessTheNodeUsesItsHeadroom`.
