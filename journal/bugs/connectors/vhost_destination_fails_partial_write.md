# A migration's destination failed a write that had run in part

**Status:** fixed.

**Found by:** model-run testing of the write tags.

**Symptom:** The only writer of a disk got an I/O error after a migration without the source's gateway, if one of its writes had run in one of two shards, or in the
first of several buffers.

**Cause:** A stored tag showed only that some part had run, so the destination compared the whole range with the data.

**Fix:** Each command adds its end offset to the tag. The destination compares what has run, and executes the rest.

**Test:** `test_write_that_has_run_in_part_is_finished_on_another_host` in `tests/integration/test_vhost.py`.
