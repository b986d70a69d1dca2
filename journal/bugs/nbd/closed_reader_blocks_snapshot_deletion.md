# A snapshot counted as open for 5 s after its TCP reader had closed

**Status:** fixed.

**Found by:** CI, in `test_killed_restore_on_a_full_node_serves_nothing_and_continues_after_a_deletion`.

**Symptom:** During a restore that lacked space, the deletion of a snapshot that had just been read was refused as open.

**Cause:** The fix of tcp_reader_reads_next_disk.md kept a reader's lease until its record was removed, for up to
5 s, and renewed it meanwhile. The restore blocks that removal, and any renewal refuses a deletion.

**Fix:** A closed reader's lease is no longer renewed. A deletion waits until the record is removed or the lease expires.

**Failed attempts:** None.

**Cost:** Such a deletion waits up to 6 s.

**Test:** `test_snapshot_is_deleted_after_its_reader_has_closed_during_a_blocked_restore`.
