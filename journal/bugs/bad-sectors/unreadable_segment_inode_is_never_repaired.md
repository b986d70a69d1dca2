# Segments that could not be opened were never repaired

**Status:** fixed.

**Found by:** model-run fault testing of the core, on ext4 with unreadable blocks.

**Symptom:** One unreadable block of the inode table failed the open of 16 segments on the mirror. The scrub failed for good, `status` showed two complete copies, and the owner's death lost a third of the disk.

**Cause:** A failed `open()` had the code `io_error` whatever its errno, and repairs act only on `corrupt`. The same mistake was in two more places. Garbage collection took such a segment as its victim again after
each failure, and so collected no other. An index table that could not be opened failed every start, and was never salvaged.

**Fix:** A media error of `open()` is retried and then counts as damage, like that of a read. The collector reports the extents of such a segment whole and leaves them in place. After any failure other than a lack of
resources, it sets the victim aside for 60 ticks. A salvage renames an old index that it cannot remove.

**Cost:** The file cannot be deleted, so its space returns only after `fsck`.

**Test:** `DiskErrorTest.AnUnopenableSegmentIsDamage`, `.AnUnopenableSegmentKeepsItsDataAndBlocksNoCollection` and `.AnUnopenableTableIsSalvaged`. The renaming has no test.
