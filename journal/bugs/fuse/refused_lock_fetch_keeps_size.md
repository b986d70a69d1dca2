# A lock that is granted just before a move keeps the kernel's size

**Status:** fixed in 0.5.0.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** Without `--retry-timeout`, `flock` succeeded, and a read of another mount's append through a mapping gave SIGBUS.

**Cause:** The detach refused the fetch of the size that follows the lock. The lock had taken effect, so it could not fail with `EAGAIN`.

**Fix:** With [capabilities](../../decisions/file-capabilities.md), the append raises the size before it returns. The lock's reply also
carries the attributes, so a lock needs no second command.

**Attempts for 0.4:** None. The mount is not told of a mapping, and a wait for every file would queue the locks of programs that map nothing,
against P5. Ignoring the signal was rejected unbuilt: FUSE reports SIGKILL by the same interrupt, so the caller could not be killed until the attach.
`EINTR` would report a failure for a lock that is held. Not tried: the attributes in the lock's reply, which changes the protocol.

**Test:** `test_lock_that_is_granted_just_before_a_detach_extends_a_mapping` in `tests/integration/test_file_mappings.py`.
