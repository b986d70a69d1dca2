# A mount lacks the groups of callers outside its PID namespace

**Status:** open.

**Found by:** model-run testing of the FUSE fixes.

**Symptom:** After another client has changed a file's permissions, such a caller can be refused although its groups
allow the call.

**Cause:** The kernel sends neither the groups nor a visible process id.

**Fix:** None for this remainder of bug-mount_ignores_capabilities.md, which has the attempts.

**Cost:** None.

**Test:** tests/known_bugs/scripts/contained_mount_loses_groups.py, an expected failure.
