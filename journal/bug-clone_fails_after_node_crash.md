# A clone fails if its owner crashes after its copy is complete

**Status:** open.

**Found by:** model-run testing of backups.

**Symptom:** A command that creates several clones exits 1 for those whose node crashed while the others were still
copied. The created ones are correct.

**Cause:** All clones are activated after the last copy, and `unreachable` is final there.

**Fix:** Not attempted yet.

**Cost:** None.

**Test:** tests/known_bugs/scripts/clone_fails_after_node_crash.py, an expected failure.
