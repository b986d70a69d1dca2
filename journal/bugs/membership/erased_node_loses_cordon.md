# An erased node lost its drain

**Status:** fixed.

**Found by:** model-run testing of drains, on real processes.

**Symptom:** Two running nodes are drained, erased and started again. The next volume got both copies there, and was lost with those
machines.

**Cause:** A node that answered stored its drain only on its own disk.

**Fix:** [Every node stores every drain](../../decisions/drain-table.md), and a drain ends only once those that answer have it.

**Cost:** One more broadcast at the end of a drain. The new disk of a drained node needs `fhv rebalance` or `uncordon`, as that of a dead
one already did.

**Test:** `DrainedDuties.DrainOutlastsTheErasureOfRunningNodes` and `DrainOutlastsAnImageFromBeforeIt`. The simulator no longer excuses a
node whose disk it took after the drain, and checks the erased ones for roles.
