# fstat of a moved directory's former parent gave ESTALE

**Status:** fixed. No release had it.

**Found by:** model-run testing of the FUSE fixes for 0.4.0.

**Symptom:** `fstat`, `fchdir` and `fdopendir` of an existing directory failed.

**Cause:** The mount took any two such getattr requests for a lookup of `..`.

**Fix:** It refuses only an identified call that resolves one path. The kernel repeats such a call, which then succeeds
unless it uses `..`.

**Cost:** Other calls get the old parent again:
[parent_of_moved_directory_is_stale.md](parent_of_moved_directory_is_stale.md).

**Test:** `tests/integration/test_file_races.py`: `test_former_parent_of_a_moved_directory_stays_usable`.
