# Overwrites filled a new mirror beyond its limit

**Status:** fixed.

**Found by:** model-run testing of the store.

**Symptom:** After a failover, one volume took the new mirror's room for garbage, and the overwrites of its other volumes got
ENOSPC.

**Cause:** The owner classified a write as an overwrite by its own index, although it allocates on a mirror without the old
data.

**Fix:** Such a mirror reports no room for overwrites, so every write counts against its free bytes.

**Cost:** While a new mirror is full and incomplete, the overwrites of that one volume get ENOSPC sooner.

**Test:** `FullNode.OverwriteThatAllocatesOnANewMirrorNeedsFreeBytes`.
