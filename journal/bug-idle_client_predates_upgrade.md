# A client of a never-written disk that is idle throughout an upgrade is undetected

**Status:** open.

**Found by:** a model-run review of the fixes in 0.4.0.

**Symptom:** A TCP client opens a disk that no client has written, under a release before 0.4. The upgraded owner gets
no request or lease for it. `volume delete` succeeds and reserves no name, and the client later overwrites a write of
the next disk of that name.

**Cause:** Those releases store nothing at a handshake, so the stored state equals that of a disk which was never
opened.

**Fix:** None.

**Failed attempts:** Counting every disk from before the upgrade as open was rejected unbuilt. No record has the release
that created a disk, earlier nodes cannot decode a configuration with a further field, and each unused clone or imported
backup would need a reset.

**Cost:** None.

**Test:** tests/known_bugs/scripts/idle_client_predates_upgrade.py, an expected failure.
