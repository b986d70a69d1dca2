# A program's own truncation discarded its mapped stores

**Status:** fixed.

**Found by:** model-run testing of the FUSE mount.

**Symptom:** A program read 300 MiB through a shared mapping, stored into an early page, and truncated the file inside that page.
The stores to it were lost, and `msync` failed with `EIO`. 0.3.0 had the bug.

**Cause:** Only the hash of the page's snapshot was left, which `record_zeroing` cannot update. The writeback took the truncation
for another writer's change. Hole punches use the same function.

**Fix:** Before either call, the mount reads each partly zeroed page whose snapshot was evicted, and restores the snapshot if the
hash matches (`restore_boundary_snapshots`).

**Failed attempts:** None. Ignoring the hash when no other client has written was rejected: the writeback could undo a concurrent
`pwrite` of the same mount.

**Cost:** Up to two page reads for such a call.

**Test:** `test_truncation_and_hole_punch_keep_stores_to_pages_with_evicted_snapshots` in `tests/integration/test_file_mappings.py`.
