# An import's rollback needed space for ranges that the import had not written

**Status:** fixed.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** A disk was restored to its base and got a further snapshot. The next increment did not fit, its rollback
failed with `no_space`, and the disk refused all I/O.

**Cause:** The rollback rewrote every range stamped after the base, including those of the earlier restore. The later
snapshot held them, so that allocated.

**Fix:** Each shard stores the sequence of the import's lock, at which the importer proves it equal to the base. The
rollback undoes only later changes. An accepted loss, or an owner of version 0.3, drops that sequence.

**Failed attempts:** None.

**Cost:** One appended field each in `PendingRestore`, `BeginRestore` and `ShardRestore`.

**Test:** `test_rollback_of_an_increment_skips_what_an_earlier_restore_wrote`.
