# The dirty bitmap lost ranges once tombstones expired

**Status:** fixed.

**Found by:** model-run testing of backups and snapshots.

**Symptom:** A hole that was written and trimmed between two snapshots was marked at first, and later not.

**Cause:** A tombstone was kept only above a version in a layer.

**Fix:** A disk's tombstone is also kept if it follows a snapshot.

**Cost:** Such a tombstone stays in the index until its range is written, or the earlier snapshots are deleted. The disk's
size bounds their number.

**Test:** `DiskSnapshot.ChangesKeepADiscardedHoleAfterTombstonesExpire` and
`SnapshotTest.TombstoneOfADiskStaysIfItFollowsASnapshot`.
