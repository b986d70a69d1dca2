# A caller on an unavailable tree outlived SIGKILL

**Status:** fixed in 0.5.0, except for the calls in the [manual's limits](../../../docs/reference/files.md#limits-that-come-from-the-kernel).

**Symptom:** A killed process stayed for the mount's `--retry-timeout`, and without a limit in a large write.

**Cause:** The kernel waits for the reply to a request that the mount has read. It sends one interrupt, which does not name the
signal, and the mount ignored it: `EINTR` for a handled signal would deny a change that may have run.

**Fix:** After an interrupt, the mount looks for a pending SIGKILL in the caller's `/proc/TID/status` every 100 ms, and then cancels
the handler. After a cancelled change, the mount acquires its capability again, which fences the change and returns the size.
Opens, closes, locks and removals update the session's tables across their round trip, and are not cancelled.

**Test:** `test_killed_callers_exit_while_the_tree_is_unavailable` in `tests/integration/test_file_mount.py`.
