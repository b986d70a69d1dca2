# msync discarded a store beyond the kernel's size

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** A store to bytes that another mount had appended was lost, and `msync` succeeded.

**Cause:** The kernel cuts a writeback at its own size.

**Fix:** A page read first raises that size. If the append follows the read, the writeback fails with `EIO`
([k6.md](k6.md)).

**Cost:** That error also occurs if the program stored only to the older bytes of the page. Those stores are written.

**Test:** `tests/integration/test_file_mappings.py`: the two `test_store_to_bytes_that_were_appended_` tests.
