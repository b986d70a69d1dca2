# A mount lacks the groups of callers outside its PID namespace

**Status:** open.

**Found by:** model-run testing of the FUSE fixes.

**Symptom:** After another client has changed a file's permissions, such a caller can be refused although its groups
allow the call.

**Cause:** The kernel sends neither the groups nor a visible process id.

**Fix:** Partial, for this remainder of bug-mount_ignores_capabilities.md. Without a cache timeout, an open of an existing file or directory
relies on the kernel's check if a [probe](file-attribute-probe.md) had confirmed the kernel's permissions before every getattr reply.
That check has then used permissions from within the call, as on a local file system. An open with `O_TRUNC` can still be refused.

**Failed attempts:** The same trust for other calls was rejected unbuilt.
`fchmod`, `fchown` and the checks of sticky directories and links use the cached owner without a getattr. A former owner's
request that was checked before the probe can arrive after it, and would then be accepted. A create could follow the `chmod` that forbids it.
Not tried: a second probe that takes the inode's lock. It would not help the first call, which can hold that lock itself.

**Cost:** None.

**Test:** `tests/integration/test_file_capabilities.py`: `test_group_of_an_unidentified_caller_applies_to_an_open_after_another_mounts_chmod` and
`test_unidentified_open_is_denied_after_each_chmod_beside_writes`. tests/known_bugs/scripts/contained_mount_loses_groups.py shows the remainder.
