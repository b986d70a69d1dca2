# Any move in the fleet reset FhvDrainBlocked

**Status:** fixed.

**Found by:** model-run reading of the alert rules.

**Symptom:** The alert could not fire in a fleet that starts a move at least every 10 minutes.

**Cause:** Its rule used the fleet's total of moves.

**Fix:** It uses the new `fhv_fleet_node_moves`, the moves of the node's own volumes.

**Cost:** One more series per node. The rule needs an upgraded orchestrator.

**Test:** tests/integration/alerts_test.yml has a blocked and a moving drain at the same time.
