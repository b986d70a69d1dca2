# Locks on a directory or FIFO exclude only one mount's processes

**Status:** a [documented limit](../../../docs/reference/files.md#limits-that-come-from-the-kernel), which no server can remove.

**Found by:** model-run review of the documented limits.

**Symptom:** Two mounts both get an exclusive lock.

**Cause:** `fuse_dir_operations` has neither `flock` nor `lock`, and `fuse_init_inode` gives a FIFO the pipe's operations
through `init_special_inode`. The kernel then uses its local lock table, and sends no request.

**Fix:** None is possible from user space. The preceding `opendir` equals that of a listing, so it cannot be refused either.

**Cost:** None.

**Test:** `tests/known_bugs/test_mount_limits.py`, an expected failure.
