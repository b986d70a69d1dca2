# Writes reached the local disk while the mount unit restarted

**Status:** fixed.

**Found by:** model-run testing of the manual's recipes and the package with stock clients.

**Symptom:** While `fhv-mount@NAME` restarted, root's writes to the mount point succeeded, and the next mount hid them.

**Cause:** The unit created a writable directory, and unmounted the disconnected tree before its restart delay.

**Fix:** The unit mounts an empty read-only tmpfs below the tree, and leaves it there. It also makes the directory
immutable, which lasts across a boot. The attribute alone is not enough: not every file system has it, and it does not
protect files that are already in the directory.

**Cost:** Removing the mount point needs `umount` and `chattr -i`.

**Test:** `test_mount_point_refuses_writes_while_the_tree_is_not_mounted` in tests/integration/test_mount_unit.py runs
the unit's commands.
