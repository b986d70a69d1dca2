# A bad sector gave EIO although the node in maintenance held it

**Status:** fixed.

**Found by:** model-run testing of the store.

**Symptom:** While the mirror was incomplete, the read of a sector that the owner had lost failed for good.

**Cause:** The owner asked only the mirror, and took its refusal for a loss.

**Fix:** It also asks the backfill sources. The read is refused as `busy` if a node that may hold the sector does not answer,
or if the mirror has it and the owner cannot store it.

**Cost:** While the superseded copy is down, such a read is refused instead of failing, until the backfill ends.

**Test:** `DegradedRead.*`.
