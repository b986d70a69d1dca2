# A mount equated privilege with uid 0

**Status:** fixed. For callers outside the mount's PID namespace, [0.5.0 completed
that](contained_mount_loses_groups.md).

**Found by:** model-run testing of the FUSE mount.

**Symptom:** Root without capabilities kept set-user-ID bits. Capabilities of other users had no effect, nor had the groups
of callers outside the mount's PID namespace.

**Cause:** The owner repeated the kernel's check with only the uid and the groups that `/proc` showed.

**Fix:** A command carries the mode and owner on which the kernel based its check (`Caller::checked_inodes`), and the owner
accepts that check for each inode that still has them. After another client's change the kernel's copy is uncertain
(`KernelPermissions`). Then the caller needs a capability that the mount can read, or is checked by uid and groups as before.
Writes follow `FUSE_WRITE_KILL_SUIDGID`, and truncations `CAP_FSETID`, or uid 0 if the caller is outside the PID namespace.

**Failed attempts:** Relying on the kernel alone was rejected: a file's former owner could `fchmod` it. Trusting it again
after 1 s was removed: a reply that is delayed for longer could restore revoked access.

**Cost:** Two appended fields in `Caller`.

**Test:** `tests/integration/test_file_capabilities.py`.
