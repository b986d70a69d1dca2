# A deletion or a restore ran under a mount that was cut off

**Status:** fixed.

**Found by:** a model-run audit of the documented promises.

**Symptom:** `volume delete` without `--force`, and `snapshot restore`, destroyed a tree whose mount had been paused or cut off for
6 s, although its session was valid for 30 s.

**Cause:** The check used only the leases in the nodes' memory, and ignored the sessions that the tree stores.

**Fix:** The owner also refuses while the tree has a session whose timeout exceeds the time for which this generation has served
without any renewal. That time is monotonic, and excludes a detach.

**Failed attempts:** Refusing for any stored session was rejected unbuilt. Only other clients' commands end a session, so a killed
mount would block a restore for ever, and a restore has no `--force`.

**Cost:** After a mount is killed, both commands are refused for its `--session-timeout`, and a new generation restarts that wait.

**Test:** `test_paused_mount_keeps_its_tree_while_its_session_is_valid` and `test_killed_mount_keeps_its_tree_until_its_session_expires`
in `tests/integration/test_volume_deletion.py`.
