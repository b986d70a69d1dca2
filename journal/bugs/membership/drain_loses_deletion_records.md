# A deleted volume returned as unknown after drained nodes were erased

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** The name could not be created or deleted again, and further drains did not end.

**Cause:** Drains ignored deleted volumes, and the audit counted records on drained nodes. An earlier member's residual
record then was the latest one.

**Fix:** `prepare_erasure` reads the archived records, and copies each deletion until three nodes that are not draining
store it. The audit counts the same way, and an orchestrator runs it when a draining node has lost its last role.

**Cost:** One scan of all archived records at the end of each drain, and for each `remove-node` and each `drained` of
the API.

**Test:** `DrainsCopyArchivedDeletionRecordsToNodesThatAreNotDrained` and
`OrchestratorCopiesTheDeletionRecordsOfADrainThatItAdopts` in tests/unit/orchestrator/erasure_test.cpp.
