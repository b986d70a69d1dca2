# A drained host that was switched off blocked a failover

**Status:** fixed.

**Found by:** model-run testing of drains.

**Symptom:** One of four hosts was drained and switched off, and `fhv status` showed no risk. The crash of one more node then stopped I/O.

**Cause:** The drained host was the only possible recorder (R21), and no other node knew of its drain.

**Fix:** A node that has fewer than four keepers has asked every other host, and a keeper announces its drain. The node records
those that were draining, and a recorder is optional if only such nodes, or those with a drain that their peers store, could be it.
The fleet then has the guarantee of three hosts, which is what the operator has made it.

**Test:** `DiskChecksInFleet.FailoverDoesNotWaitForADrainedRecorder`.
