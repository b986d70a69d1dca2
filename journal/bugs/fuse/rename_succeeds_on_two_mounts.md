# Two mounts both renamed one file

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** `rename("job", "claimed")` returned 0 on both.

**Cause:** The other rename committed between the kernel's two lookups, so both returned one inode, for which `vfs_rename`
returns 0 without a request.

**Fix:** If a thread's consecutive lookups return one inode under two names, the mount looks the first up again. If that has
changed, the second fails with `ESTALE`, and the kernel repeats the call. Requests of other callers outside the mount's PID
namespace can hide the sequence from the mount, and it is not checked with `--cache-timeout`.

**Cost:** One more round trip for a rename between two links of one file.

**Test:** `tests/integration/test_file_races.py`: `test_only_one_of_two_renames_of_a_file_succeeds[1]`.
