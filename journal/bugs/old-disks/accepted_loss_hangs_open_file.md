# After `accept-loss`, `lseek(SEEK_END)` hung a file that a mount had open

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** Both copies lost an append to a file that was open on a root mount. After `fhv volume accept-loss`, `lseek(SEEK_END)`
never returned, SIGKILL did not end its caller, and later `stat` calls hung too. No release had it.

**Cause:** The mount orders a file's states by their change times, which the loss lowered. It took every current reply for an
outdated one and cancelled it, and the [probe](../../decisions/file-attribute-probe.md) had no retry limit.

**Fix:** A fetched state that is older than one known before the fetch proves a loss, so the mount forgets the later times
(`fetch_current_state`). A probe fails its call with `EIO` after 1,500 ignored replies.

**Failed attempts:** None.

**Cost:** None.

**Test:** `test_open_file_returns_to_its_size_and_mode_before_an_accepted_loss` in `tests/integration/test_file_attribute_refresh.py`.
