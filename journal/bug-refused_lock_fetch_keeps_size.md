# A lock that is granted just before a move keeps the kernel's size

**Status:** open. It remains for a mapping of which no page has been read, and if a signal interrupts the lock.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** Without `--retry-timeout`, `flock` succeeded, and a read of another mount's append through a mapping gave SIGBUS.

**Cause:** The detach refused the fetch of the size that follows the lock. The lock had taken effect, so it could not fail with `EAGAIN`.

**Fix:** Partial: if the file has cached pages, `refresh_locked_file` repeats the fetch until the tree answers or a signal arrives.

**Failed attempts:** None. The mount is not told of a mapping, and a wait for every file would queue the locks of programs that map nothing,
against P5. Ignoring the signal was rejected unbuilt: FUSE reports SIGKILL by the same interrupt, so the caller could not be killed until the attach.
`EINTR` would report a failure for a lock that is held. Not tried: the attributes in the lock's reply, which changes the protocol.

**Cost:** Such a lock waits for the attach, as a page fault does, even with `LOCK_NB` or `F_SETLK`.

**Test:** `test_lock_that_is_granted_just_before_a_detach_extends_a_mapping` in `tests/integration/test_file_mappings.py`.
tests/known_bugs/scripts/refused_lock_fetch_keeps_size.py shows the remainder, as an expected failure. Both need a race to show the bug.
