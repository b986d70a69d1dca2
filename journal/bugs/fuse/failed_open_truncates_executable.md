# A failed open truncated a running executable

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** `open(O_RDONLY | O_TRUNC)` failed with `ETXTBSY`, and emptied the file.

**Cause:** With `FUSE_CAP_ATOMIC_O_TRUNC` the mount truncated within the open, before the kernel's last checks.

**Fix:** The mount clears that capability.

**Cost:** One more kernel request for `O_TRUNC`, and no further round trip.

**Test:** `tests/integration/test_file_writes.py`: `test_failed_open_does_not_truncate_a_running_executable`.
