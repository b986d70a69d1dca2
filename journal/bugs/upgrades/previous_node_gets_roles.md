# A node of the previous release got roles in an upgraded cluster

**Status:** fixed.

**Found by:** model-run testing of backups and upgrades, in three forms.

**Symptom:** A node of 0.4 that joined an upgraded cluster destroyed a locked version, or terminated on an offloaded tree. As the owner during a tree's import, it committed zeros.

**Cause:** Each feature checked the nodes' levels only at its first use, and no move, failover or creation checked them.

**Fix:** Programs of 0.4 are refused in the handshake. For later releases, a node that stores a common level opens no connection to a node below it, and refuses that node's calls about
volumes. Placement omits such a node, and `move` and `volume create` name it in their refusal. New nodes learn the level from their peers and the orchestrator.

A check at each point that grants a role was rejected. There are six, a later one could lack it, and a downgraded node would keep the roles that it has.

**Cost:** A cluster of 0.4 upgrades through 0.5, or offline. A node cannot be downgraded once all were seen upgraded.

**Test:** `SecurityTest.NodeBelowTheCommonLevelGetsNoCall`, `SecurityTest.ProgramBeforeTheMinimumLevelIsToldTheUpgradePath`, `Placement.OmitsANodeBelowTheLevelThatAllNodesOnceHad`, and with
the real 0.5.0 the large `test_previous_node_gets_no_role_in_an_upgraded_cluster`.
