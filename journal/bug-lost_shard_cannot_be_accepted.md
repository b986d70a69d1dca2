# `accept-loss` cannot resume a shard whose two disks are lost

**Status:** open.

**Found by:** model-run testing of the connectors.

**Symptom:** Both copies of one shard are retired. The disk's `attachment take` then fails for good, and gets of the
bucket's lost objects answer 503.

**Cause:** Only a copy proposes a successor, and it needs two votes. The witness alone can only delete the shard.

**Fix:** None for the shard. `accept-loss` now names it and the remedy, which is a new volume. Before, it said `no data
loss to accept`, or `repeat the command`.

**Failed attempts:** Two were rejected unbuilt. If the witness installs an empty successor by itself, an outdated
witness creates a second owner; that needs a change to the model first. If the root adopts a new, empty shard, that
shard has neither the attachment's fence nor the cuts, and the ids of a shard group derive from one seed, on which open
clients rely.

**Cost:** None.

**Test:** `lost_shard_cannot_be_accepted.py` in `tests/known_bugs`.
`ShardedDisk.AcceptLossNamesAShardWhoseCopiesAreRetired` checks the refusal.
