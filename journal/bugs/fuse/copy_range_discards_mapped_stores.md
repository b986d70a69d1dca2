# copy_file_range discarded concurrent mapped stores

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** Stores to other bytes of the copy's target page were missing after `msync`.

**Cause:** After the reply, `__fuse_copy_file_range` drops every page that the range touches, dirty or not.

**Fix:** A copy fails with `EINVAL` if its target is open for reading and writing and has been paged in, and with `EIO` if
its first page is read during the copy. That leaves a target's first page fault, with its round trip and a store, all between
the reply and the copying thread's wake-up.

**Cost:** Programs must fall back to `write` for a mapped target.

**Test:** `tests/integration/test_file_mappings.py`: `test_stores_survive_the_same_mounts_changes_to_their_page`, which
asserts the refusal and the intact stores.
