# fstat kept stale pages after a chmod

**Status:** fixed.

**Found by:** model-run testing of the FUSE fixes for 0.4.0.

**Symptom:** A mapping lacked another mount's write after `fstat`, if that mount had also changed the mode.

**Cause:** The mount omitted the invalidation, so that the kernel would apply the new mode.

**Fix:** `fstat` drops the pages whenever another client has changed their data, unless the file has shrunk.

**Cost:** The kernel then takes the new permissions from the next reply.

**Test:** `tests/integration/test_file_size_replies.py`: `test_fstat_refreshes_mapped_pages_after_a_write_and_a_chmod`.
