# A restore that loses its space or a shard midway refuses I/O until an operator acts

**Status:** fixed in 0.5.0. A shard without a majority stops I/O with or without a restore.

**Found by:** a model-run review of the documented limits.

**Symptom:** Another volume takes a node's free space after a restore has begun. The command exits with 1 and names the
lack of space, and NBD handshakes fail until space is freed. A shard that loses its majority midway blocks a restore
likewise. So does a rollback without space for the discarded ranges, if an importer is killed during its final punches.

**Cause:** A restore overwrites the volume in place. Partly restored content must not be served, and the earlier content
is gone.

**Fix:** Both copies [reserve the space](../../decisions/space-ledger.md#reservations) before the restore begins. An import's rollback needs none for
discarded ranges: the shards only store the punches, and apply them after the commit, without the importer. While a node runs 0.4, they
apply them at once.

**Failed attempts:** The [check before the first write](restore_begins_without_space.md) reserves nothing, and counts
the [backfill](restore_space_check_omissions.md) of no other volume. A trial build let a restore also use the 5% of a node that is kept
for overwrites. The restore still stopped. Reserving a rollback's space before the punches would refuse an import that fits.

**Cost:** The reservation of a command that is killed before the restore begins lasts 30 s.

**Test:** `ReservedRestore` and `DiscardingImport`.
