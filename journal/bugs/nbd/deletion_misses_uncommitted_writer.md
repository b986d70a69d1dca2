# An unforced deletion removed a disk that a client had just opened

**Status:** fixed.

**Found by:** a model-run review of the fixes in 0.4.0, and then a simulated test.

**Symptom:** The handshake of a client and `volume delete` without `--force` both succeeded.

**Cause:** The owner checked the applied keys for writers and snapshots, and then committed the mutations in progress
before it deleted the volume.

**Fix:** It checks again once I/O has stopped. If that fails, a new generation resumes I/O, and the caller's next
attempt is refused. The owner's check first covered only disks, so a bucket's first put or a tree's new session could
still arrive after the caller's check. Both checks now call `check_no_stored_clients`, for all three kinds.

**Cost:** One generation change in that race.

**Test:** `UsageTest.OwnerRefusesADeletionForAWriterWhoseRecordIsNotCommittedYet`, and `LateClient`.
