# A directory stayed empty on one mount after concurrent renames

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** A directory that another mount had moved away from a rename's target listed no entries.

**Cause:** The kernel marks the directory that it looked up as the target `S_DEAD`, whichever one the owner replaced. `rmdir`
does the same.

**Fix:** `Rename` and `Remove` carry the inode of that lookup. If it is an existing directory under another name, they fail
with `ESTALE`, and the kernel repeats the call.

**Cost:** One appended field in each command.

**Test:** `tests/integration/test_file_races.py`:
`test_directory_that_moves_away_from_the_target_of_a_rename_keeps_its_entries`; `tests/unit/file/file_session_test.cpp`:
`RefusesARemovalThatTheKernelWouldApplyToAnotherDirectory`.
