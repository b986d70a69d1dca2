# copy_file_range discarded concurrent mapped stores

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** Stores to other bytes of the copy's target page were missing after `msync`.

**Cause:** After the reply, `__fuse_copy_file_range` drops every page that the range touches, dirty or not.

**Fix:** In 0.4.0, a copy failed with `EINVAL` if its target had been paged in, and so xfstests' `fsx` failed. With the
[capabilities](../../decisions/file-capabilities.md) of 0.5.0 it succeeds.

**Cost:** None.

**Test:** `tests/integration/test_file_mappings.py`: `test_stores_survive_the_same_mounts_changes_to_their_page`, which
asserts the copy and the intact stores.
