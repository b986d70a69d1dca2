# One unreadable index block defeated the parity

**Status:** fixed.

**Found by:** model-run testing of the core with unreadable sectors.

**Symptom:** One block of an index table gave `EIO`. The next compaction terminated the node, and its start discarded 128 KiB of the index. On a volume's last copy, that lost acknowledged writes.

**Cause:** With large folios (XFS, and ext4 from Linux 6.16), the page cache fails all 32 blocks of a folio for one bad sector. Those are two of each parity group. The tests' file system had no page cache.

**Fix:** `File::read_once` repeats a read that has met a media error with `O_DIRECT`, so only the blocks that are unreadable fail. That covers the parity, both checksum tables and both copies of `format`.

**Cost:** A bad sector of the index is read twice as often before it is restored.

**Test:** `CrashTest.ParityRestoresAnUnreadableBlockThatFailsItsWholeFolio`.
