# One old image, with its old inventory, revived a generation

**Status:** fixed.

**Found by:** model-run testing of membership changes.

**Symptom:** A host that booted from an old image continued generation 1 with a formerly cut-off owner.

**Cause:** Its search for a later generation covered only the nodes of its own cluster.toml.

**Fix:** The search also covers the inventories of up to 16 random nodes that answer.

**Cost:** Up to 16 more requests per search. Removed nodes that a peer's file still lists count as unresponsive.

**Test:** `RetirementEvidence.OldDiskWithAnOldInventoryAsksTheNodesThatItsPeersList`.
