# ".." resolved to a moved directory's old parent

**Status:** fixed in 0.5.0.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** After another mount had moved the working directory, `../file` was read from the old parent.

**Cause:** The kernel resolves `..` from its own entries.

**Fix:** The rename of a directory [returns once every mount has looked up its new path](../../decisions/file-capabilities.md). Release 0.4
only refused common calls with `ESTALE`, and a rename to `../file` replaced the file in the old parent.

**Attempts for 0.4:** Only a lookup of the new path moves the kernel's entry. Making it from the mount's own process would not
correct `getcwd`, which reads those entries without a request, and so gives the mount no occasion for it. Refusing every call failed correct ones:
[fstat_of_former_parent_is_stale.md](fstat_of_former_parent_is_stale.md).

**Test:** `tests/integration/test_file_recalls.py`: `test_working_directory_follows_another_mounts_renames`.
