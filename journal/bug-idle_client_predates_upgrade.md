# A client of a never-written disk that is idle throughout an upgrade is undetected

**Status:** open for a restore or an incremental import. The reuse of a deleted disk's name is fixed.

**Found by:** a model-run review of the fixes in 0.4.0.

**Symptom:** A client opens a disk that no client has written, under a release before 0.4. The upgraded owner gets no lease
for it. `volume delete` reserved no name, and the client later overwrote a write of the next disk of that name. If the disk
was imported, a restore still replaces its content under the client, which can then write.

**Cause:** Those releases store nothing at a handshake, so the stored state equals that of a disk which was never
opened.

**Fix:** Earlier releases draw only odd volume ids, so a disk that 0.4 creates on upgraded nodes gets an even one. The deletion
of any other disk reserves its name, unless the disk has had an `attachment reset`.

**Failed attempts:** Refusing the restores and imports of those disks too was rejected unbuilt. It would bring back
[the stop of every import chain](bug-upgrade_stops_import_chain.md), since an unopened replica has the same stored state.

**Cost:** One appended field in the attachment. The name of an unused disk from before the end of the upgrade needs a reset
before its reuse, and its deletion needs a program of 0.4.

**Test:** `test_deletion_of_an_unwritten_disk_*` in `tests/compatibility`. For the remainder,
tests/known_bugs/scripts/idle_client_predates_upgrade.py, an expected failure.
