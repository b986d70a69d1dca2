# A full node never regained its roles

**Status:** fixed.

**Found by:** model-run testing of the store.

**Symptom:** After a restart, its volumes stayed degraded or were copied in full.

**Cause:** The return required the free space for a new copy, although the node stored the data.

**Fix:** A node that still stores its copy returns whatever its free space. If the changes do not fit for 30 s, it
aborts the return and ends its displacement, which starts the backfill.

**Cost:** A new verb between nodes, `end_displacement`, which is a generation with the cause `update`. An earlier owner
refuses it.

**Test:** `DisplacedNode.RegainsItsRoleWithoutFreeSpace` and `IsReplacedIfTheChangesDoNotFit`.
