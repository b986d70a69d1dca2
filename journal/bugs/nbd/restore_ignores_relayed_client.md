# A restore ignored a relayed client

**Status:** fixed.

**Found by:** model-run testing of partitions.

**Symptom:** A restore or an import replaced a disk whose client was served through the witness.

**Cause:** Clients renewed their leases only at the two copies.

**Fix:** They renew at all three members, and the check waits for the witness's record.

**Cost:** Three renewals instead of two, every 2 s for each open volume.

**Test:** `UsageTest.ClientThatReachesOnlyTheWitnessCounts`.
