# ".." resolved to a moved directory's old parent

**Status:** open. Common identified calls with one path are refused. `getcwd` and other calls still use the old parent.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** After another mount had moved the working directory, `../file` was read from the old parent.

**Cause:** The kernel resolves `..` from its own entries.

**Fix:** A getattr reports the directory's parent. If that differs from the kernel's, and the thread's next request is the
getattr of the former parent, that request fails with `ESTALE`. A lookup of the new path corrects the kernel. `getcwd` sends
no request, and returns the old path until then.

**Failed attempts:** Only a lookup of the new path moves the kernel's entry. Making it from the mount's own process would not
correct `getcwd`, which reads those entries without a request, and so gives the mount no occasion for it. Refusing every call failed correct ones:
[bug-fstat_of_former_parent_is_stale.md](bug-fstat_of_former_parent_is_stale.md).

**Cost:** The call fails where a local file system would resolve it.

**Test:** `tests/integration/test_file_races.py`: `test_parent_of_a_directory_that_another_mount_moved_is_never_the_old_one`,
which asserts the refusal.
tests/known_bugs/scripts/parent_of_moved_directory_is_stale.py shows the remainder, as an expected failure.
