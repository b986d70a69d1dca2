# A client of a never-written disk that is idle throughout an upgrade was undetected

**Status:** fixed.

**Found by:** a model-run review of the fixes in 0.4.0.

**Symptom:** A client opens a disk that no client has written, under a release before 0.4. The upgraded owner gets no lease
for it. `volume delete` reserved no name, and the client later overwrote a write of the next disk of that name. If the disk
was imported, a restore replaced its content under the client, which then wrote.

**Cause:** Those releases store nothing at a handshake, so the stored state equals that of a disk which was never
opened.

**Fix:** Earlier releases draw only odd volume ids, so a disk that 0.4 creates on upgraded nodes gets an even one. The deletion
of any other disk reserves its name, unless the disk has had an `attachment reset`. After its restore or incremental import, handshakes
with its plain name fail until that reset. The old client cannot know [the name with an id](../../decisions/export-ids.md), so that one opens.

**Failed attempts:** Refusing the restores and imports of those disks too was rejected unbuilt. It would bring back
[the stop of every import chain](upgrade_stops_import_chain.md), since an unopened replica has the same stored state.

**Cost:** One appended field in the attachment. The name of an unused disk from before the end of the upgrade needs a reset
before its reuse, and so does its plain export name after a restore.

**Test:** `test_deletion_of_an_unwritten_disk_*` and `test_idle_client_of_release_03_*` in `tests/compatibility`.
