# A drained registrar used up the name index's tolerance

**Status:** fixed.

**Found by:** model-run random drains, retirements and crashes without an orchestrator.

**Symptom:** One of five hosts was drained and switched off. After a restart of any other, one failed host stopped creations, and refused its own drain and
retirement, naming the drained node. An orchestrator ends that state after its grace period.

**Cause:** The drain kept its node as a registrar if the others were a quorum, even if they then tolerated no failure of a host.

**Fix:** The drain also rebuilds the index if only that tolerates one more host after a restart. As for racks, a failure of that rebuild is a warning.
The command that ends a drain adds registrars again, since four of five hosts would tolerate one failure less than is promised.

**Cost:** A drain rebuilds the index more often. `node uncordon`, `drain --cancel` and the first use of a new disk ask every node for its status, which waits 2.5 s for
a silent one. With a published inventory they did so before.

**Test:** `SmallFleetErasure.*`.
