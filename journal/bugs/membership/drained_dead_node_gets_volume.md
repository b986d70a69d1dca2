# A node that was dead during `fhv drain` got new volumes after its return

**Status:** fixed.

**Found by:** model-run review of drains.

**Symptom:** After exit status 0, which permits erasing the nodes, two returned nodes got both copies of a new volume.

**Cause:** Only API drains were stored on other nodes, and placement ignored those records.

**Fix:** Every drain stores them, and a scan reports a returned node with such a record as cordoned.
[Failovers](drained_node_becomes_spare.md) do not scan, and have their own check.

**Failed attempts:** None.

**Cost:** The returned node needs `fhv node uncordon`.

**Test:** tests/integration/test_dead_node_drain.py, and `ReturnedNodeIsUnschedulableUntilTheCancellation`.
