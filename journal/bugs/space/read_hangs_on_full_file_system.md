# The read of a damaged sector hung on a full file system

**Status:** fixed.

**Found by:** model-run testing of the store.

**Symptom:** The read got no reply, and later no read of the volume did.

**Cause:** The repair's merge waited for space without a limit.

**Fix:** A repair fails with `no_space` instead, and the owner then gives up its copy, so the mirror serves the read.

**Cost:** A failover of that volume.

**Test:** `FullNode.OwnerThatCannotRepairABlockHandsTheReadToTheMirror`.
