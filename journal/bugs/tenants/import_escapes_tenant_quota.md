# Imports were neither refused nor counted by a quota

**Status:** fixed.

**Found by:** model-run testing of the known limits.

**Symptom:** A tenant had 64 MiB of disks under a quota of 40 MiB, and an ordinary creation passed too.

**Cause:** Imports took no hold. An increment also grew a disk without one.

**Fix:** An import holds a size or its growth before any change, and the bytes of a bucket, or those of a tree beyond its size, before the
commit. A backup pass holds nothing, and recounts afterwards.

**Cost:** The import of a bucket that is too large is refused only at the end of its stream, whose header has no exact size.

**Test:** `test_tenant_entry_points.py`: `test_disk_imports_count_and_fit`, `test_bucket_imports_count_and_fit`, `test_tree_imports_count_with_their_content`.
