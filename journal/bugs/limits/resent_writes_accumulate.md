# Resent writes of a limited volume accumulated on its owner

**Status:** fixed.

**Found by:** a model-run review of the code.

**Symptom:** Each abandoned attempt of a write kept its data in the owner's memory until the volume's limit let it start.

**Cause:** The owner compared a request's client epoch only after the wait for the limit.

**Fix:** It compares the epoch before every wait, and a higher epoch wakes the waiting requests, which fail as `fenced`.
The writes of a client that has exited still wait for the limit.

**Failed attempts:** None.

**Cost:** A client that abandons one write resends its other waiting requests, at most 8 MiB per limited volume.

**Test:** `RequestClassTest.OwnerReleasesSupersededWritesThatWaitForTheLimit`.
