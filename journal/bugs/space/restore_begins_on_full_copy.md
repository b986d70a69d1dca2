# A restore began on a node that was already full

**Status:** fixed.

**Found by:** model-run testing of the core.

**Symptom:** Another program had filled a copy's file system, or an incomplete mirror was on a full node. A restore of
overwritten data began, and the disk then refused all I/O.

**Cause:** The check compared only the written minus the freed bytes with the free bytes. It ignored the node's write
limit, and credited an incomplete mirror with data that it lacks.

**Fix:** Nodes report their write limit, and one step of the restore must fit it. An incomplete copy frees nothing. On a
node that is beyond full, freed bytes first refill the room for garbage.

**Failed attempts:** Applying the write limit to nodes with free bytes refused a restore that fits after its removals.

**Cost:** The new field `NodeStatus::write_limit`.

**Test:** `BlockedRestore.RestoreIsRefusedIf*`.
