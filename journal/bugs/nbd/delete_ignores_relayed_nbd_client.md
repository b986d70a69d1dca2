# A deletion ignored a relayed client

**Status:** fixed.

**Found by:** model-run testing of the operator's commands.

**Symptom:** `volume delete` erased a disk whose client wrote through the witness.

**Cause:** Clients renewed their leases only at the two copies.

**Fix:** They renew at all three members, and the check waits for the witness's record.

**Cost:** Three renewals instead of two, every 2 s for each open volume.

**Test:** `UsageTest.ClientThatReachesOnlyTheWitnessCounts`.
