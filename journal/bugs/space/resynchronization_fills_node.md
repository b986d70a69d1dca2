# A resynchronization filled its node and never ended

**Status:** fixed.

**Found by:** model-run testing of the store.

**Symptom:** A returning node ran out of space although the volume fitted.

**Cause:** A gap is pulled in address order, so the tombstones that would free the space followed the refused data.

**Fix:** After `no_space`, the transfer merges the tombstones of all its gaps, once, and continues. R17 makes any order safe.
The node can still be full until then.

**Cost:** In that case the rest of the gap crosses the link twice.

**Test:** `FullNode.ResynchronizationFreesLaterAddressesForTheDataOfEarlierOnes`.
