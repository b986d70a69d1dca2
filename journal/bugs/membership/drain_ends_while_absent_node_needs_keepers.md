# A drain of dead hosts ended although an absent node needed them

**Status:** fixed.

**Found by:** model-run reading of the code of drains.

**Symptom:** A node was down while seven of its nine keepers died and were drained, each with exit status 0. After its return it could not fail over.

**Cause:** A dead keeper ends no epoch, and the drain asked only the nodes that answer whether they had replaced it.

**Fix:** The drain exits 1 if the dead drained hosts can hold more keepers of an unresponsive, undrained node than its ballots can lack. The failover
itself [cannot do without them](../../decisions/drain-table.md#keepers) until they are retired, erased or removed.

**Cost:** No other node knows the keepers, so the check assumes the worst. A large fleet with seven dead drained hosts in four racks, and another
unresponsive node, fails the drain of a dead host even if none is that node's keeper. Removing the dead hosts ends that.

**Test:** `DrainedDuties.DrainOfDeadNodesDoesNotEndWhileAnAbsentNodeMayNeedThemAsKeepers`.
