# An unforced deletion removed a disk that a client had just opened

**Status:** fixed.

**Found by:** a model-run review of the fixes in 0.4.0, and then a simulated test.

**Symptom:** The handshake of a client and `volume delete` without `--force` both succeeded.

**Cause:** The owner checked the applied keys for writers and snapshots, and then committed the mutations in progress
before it deleted the volume.

**Fix:** It checks again once I/O has stopped. If that fails, a new generation resumes I/O, and the caller's next
attempt is refused.

**Cost:** One generation change in that race.

**Test:** `UsageTest.OwnerRefusesADeletionForAWriterWhoseRecordIsNotCommittedYet`.
