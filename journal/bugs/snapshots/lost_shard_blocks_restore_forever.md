# A shard that was lost during a restore stopped the whole disk permanently

**Status:** fixed.

**Found by:** model-run testing of the core.

**Symptom:** Both copies of a shard died during `snapshot restore`. `volume accept-loss` succeeded, but the disk refused
NBD handshakes, and no command ended the restore.

**Cause:** The emptied shard lacked the source's cut. It skipped the copy only once the root's restore had ended, while
the root waited for that shard.

**Fix:** After an accepted loss, a shard without the source's cut skips the rest of its copy. So that this cannot hide
an earlier loss, a restore that replaces a blocked one now checks the cut of every shard, like any other.

**Failed attempts:** None.

**Cost:** A blocked restore cannot be replaced while a shard is unavailable.

**Test:** `SnapshotLoss.ShardWhoseCopiesAreRetiredDuringARestoreResumesEmpty` and
`SnapshotLoss.SnapshotThatLacksAWriteDoesNotReplaceABlockedRestore`.
