# Without an orchestrator, an offline move to a dead node stays detached

**Status:** open.

**Found by:** model-run review of the promises (B2).

**Symptom:** The volume refuses I/O until an orchestrator runs, or `fhv verb abort`.

**Cause:** Only an orchestrator times a destination out.

**Fix:** Not attempted yet.

**Cost:** None.

**Test:** tests/known_bugs/scripts/offline_move_stays_detached.py, an expected failure.
