# An import's rollback needs no space

**Problem.** An increment was written into the locked volume, and its rollback copied the base forward. Whatever the increment had freed needed space a second time, beside the
snapshot. A standby that was half full then refused I/O, just when its primary was lost ([bug](../bugs/backup/rollback_blocks_standby.md)).

## Options

Only the last was built. The others were compared by reasoning.

| option | outcome |
|---|---|
| Reserve the space of each removal | An increment that fits is refused, so the backups of a standby that is over half full stop |
| The store returns its head to a snapshot without copying | Backfills and verification find changes by their stamps, which that would lower |
| Defer only deletions | A smaller object or record frees space too |
| Store the whole stream, and apply it after the commit | Every byte is written twice. A bucket's refusal, as of a locked version, would come after the commit |
| Roll a bucket back to a cut at the lock | Keeps the splits, but the copy still needs space |
| **Stage each punch, and each change of a record that exists** | Chosen |

The import's commands run unchanged on a view of their transaction, which reads its own staged records. So every check still precedes the commit. New records and all data
are written in place. After the commit, the root's owner has each shard apply its staged changes, and the space check credits each one with the key that it replaces.

A rollback discards them, removes what is new, and undoes the overwrites of a disk's or a tree's extents, which free as much as they take. A bucket overwrites no extent, so its
rollback reads no snapshot and keeps the key ranges. Its totals share a record with the settings' epoch, which can change under the lock, so they are saved at the lock instead of staged.

After an accepted loss, a bucket's shard also returns only to the lock. A return of that one shard to the base would drop the objects that splits have moved into it.
A shard that such a loss returns into a finished import discards its staged changes before it serves, since nothing would find them later.

## Costs

The import of a bucket's increment, in three alternating runs on a shared machine with 32 cores and a load of 90 to 100. The last row is `bench/standby bucket --nodes 3 --files 200000` with `CHANGED_SHARE = 0.99`.

| increment | before | after |
|---|---|---|
| Adds 3,000 objects of 4 KiB | 0.28, 0.24, 0.25 s | 0.28, 0.25, 0.27 s |
| Replaces them | 0.32, 0.30, 0.34 s | 0.36, 0.35, 0.38 s |
| Replaces 198,000 objects of 100 bytes | 2.7, 3.0, 4.8 s | 14.9, 9.2, 9.3 s |

A replaced record takes three changes of the index instead of one, and the volume refuses I/O for that long. A deletion takes the space of its key until the commit.
Three concurrent loops of `ResolvePunches` per shard failed, since the root's owner sends its own requests in one slot. The two runs that ended took 11.9 and 18.6 s at a load of 110 and 165.

## What remains

A node of 0.5 would commit without the staged changes. So an import stages only once the fleet's common level is 0.6, which it records if all nodes answer with that. Until then it is written as before.
