# New connections could not read a disk whose root had lost a restore

**Status:** fixed.

**Found by:** model-run testing of backups.

**Symptom:** After `accept-loss`, every read beyond shard 0 got `EPERM`.

**Cause:** Readers took the root's epoch, which was below that of the other shards' restore.

**Fix:** `Describe` gives readers the epoch just below the root's next one, which exceeds those of all earlier
generations.

**Cost:** One appended field.

**Test:** `SnapshotLoss.NewReaderReadsEveryShardAfterTheRootLostARestore`.
