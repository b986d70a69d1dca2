# A mount lacks the groups of callers outside its PID namespace

**Status:** open.

**Found by:** model-run testing of the FUSE fixes.

**Symptom:** After another client has changed a file's permissions, such a caller can be refused although its groups
allow the call.

**Cause:** The kernel sends neither the groups nor a visible process id.

**Fix:** None for this remainder of bug-mount_ignores_capabilities.md, which has the attempts.

**Failed attempts:** Trusting the kernel once a [probe](file-attribute-probe.md) has seen the new permissions in it was rejected.
`fchmod`, `fchown` and the checks of sticky directories and links use the cached owner without a getattr. A former owner's
request that was checked before the probe can arrive after it, and would then be accepted.

**Cost:** None.

**Test:** tests/known_bugs/scripts/contained_mount_loses_groups.py, an expected failure.
