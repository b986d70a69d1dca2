# A read failed although a running former copy had the sector

**Status:** fixed for a former copy that answers and that the volume's history lists.

**Found by:** reading the [fix for the witness](superseded_witness_is_not_consulted.md), and then the simulator.

**Symptom:** Both copies had lost a sector. Its read gave `EIO` until the former copy offered it by itself.

**Cause:** A read consulted only the witness and the backfill sources.

**Fix:** It also asks each other former copy in the history whether it has data, and salvages the sector from those that do.

**What remains:** The read does not wait for one that is down. Nothing records which were released, so any dead node of the history would turn `EIO` into a hang.

**Cost:** Such a read fails up to 1 s later.

**Test:** `UnreleasedCopy.SuppliesTheBlock`.
