# A stale inventory freed the name of a live volume

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** `volume delete --force` reported a deletion while the volume was on unreachable, unlisted nodes, and the name
was then given twice.

**Cause:** The scan dropped discovered nodes that did not answer.

**Fix:** A name is released only after a scan of every answering node's inventory, and only if none of them lists another
node, host or rack.

**Cost:** The release fails while an inventory is being distributed.

**Test:** `RetirementEvidence.NameOnUnresponsiveUnlistedNodesIsNotReleased`.
