# A disk's tombstones no longer expired once it had had a snapshot

**Status:** fixed.

**Found by:** a model-run review of the fix of [dirty_bitmap_forgets_discards](dirty_bitmap_forgets_discards.md),
which caused it.

**Symptom:** The tombstones of discarded holes stayed in the index after every snapshot was deleted.

**Cause:** A tombstone that marks a change since a snapshot leaves the queue, and nothing queued it again.

**Fix:** When the oldest layer has been merged, one entry for the whole disk is queued.

**Cost:** A scan of the disk's index, in small steps, after each deletion of its oldest snapshot.

**Test:** `SnapshotTest.TombstonesOfADiskExpireOnceNoSnapshotIsBelowThem`.
