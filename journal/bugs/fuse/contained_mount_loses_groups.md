# A mount lacks the groups of callers outside its PID namespace

**Status:** fixed in 0.5.0.

**Found by:** model-run testing of the FUSE fixes.

**Symptom:** After another client has changed a file's permissions, such a caller can be refused although its groups
allow the call.

**Cause:** The kernel sends neither the groups nor a visible process id.

**Fix:** A getattr returns only once a [probe](../../decisions/file-capabilities.md) has confirmed the new permissions, so the owner accepts
the access check that follows it. A check of the ownership has no getattr, and counts once a second probe has taken the
inode's lock.

**Attempts for 0.4:** The same trust for other calls was rejected unbuilt.
`fchmod`, `fchown` and the checks of sticky directories and links use the cached owner without a getattr. A former owner's
request that was checked before the probe can arrive after it, and would then be accepted. A create could follow the `chmod` that forbids it.
Not tried: a second probe that takes the inode's lock. It would not help the first call, which can hold that lock itself.

**Test:** `tests/integration/test_file_capabilities.py`:
`test_groups_and_capabilities_apply_after_another_mounts_chmod_or_chown`.
