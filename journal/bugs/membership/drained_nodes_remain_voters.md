# Drained nodes remained voters of the inventory

**Status:** fixed.

**Found by:** model-run reading of the code of drains.

**Symptom:** After seven of 13 nodes were drained and stopped, `remove-node` had no quorum.

**Cause:** Only an edit changed the voters, and it kept the draining nodes unless they were a minority.

**Fix:** [A drain publishes a version without them](../../decisions/drain-table.md) if that lowers the quorum. An orchestrator publishes
another once they serve again. Without one the voters stayed reduced, so the commands that end a drain now do that too.

**Cost:** A drain can raise the inventory's version, and exits 1 without a quorum if one of its nodes runs.

**Regression:** The first fix also failed the drain of a dead rack that had taken the quorum with it. No edit is possible then, and the
erasure changes nothing, so that drain only warns (`DeadNodesAreDrainedAlthoughTheInventoryLacksAQuorum`).

**Test:** `DrainedDuties.InventoryChangesWithoutTheDrainedMajorityAndWithItAfterItsReturn`, and
`test_nodes_are_voters_after_an_uncordon_without_an_orchestrator`.
