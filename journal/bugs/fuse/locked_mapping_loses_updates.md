# A lock and fstat left a mapped page stale

**Status:** fixed.

**Found by:** model-run testing of the FUSE fixes for 0.4.0.

**Symptom:** Beside local writes to another page, 30% of the increments of a shared counter failed.

**Cause:** Only the kernel dropped the pages, and it ignores a reply during which a write has completed.

**Fix:** A lock of the file drops them explicitly ([sqlite_mmap_loses_rows.md](sqlite_mmap_loses_rows.md)). So does
`fstat`, unless the file has shrunk: a notification would make the kernel ignore that.

**Cost:** One more round trip for a `stat` of a mapped file that has changed.

**Test:** `tests/integration/test_file_mapping_conflicts.py`: `test_mounts_take_turns_in_one_page_beside_writes_to_another`.
