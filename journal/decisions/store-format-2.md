# Store format 2: damage costs only what is damaged

## Problem

Format 1 detected all damage, and survived little of it. `tests/integration/test_store_damage.py` shows each case; all of
its tests fail at 8336441.

- Recovery ended at the first damaged frame. One bad sector in each of two logs lost the later writes of every volume on
  both nodes, although every byte existed. A clean stop did not help, since it took no checkpoint.
- Every write looks up what it replaces, so one flipped bit in an index table ended the process, and then each replay.

Extent data is easy: the index knows its address and stamp, and the other copy repairs it. The hard part is whatever says
what the data is. Nothing tells which volume a lost record or index block belonged to, and an ownership record has no
other copy at all. Format 2 therefore stores that part redundantly on the same disk.

## The log

| option | verdict |
|---|---|
| Skip the damaged record, and find the next by a sync word | Unsafe. A lost merge followed by its gaps record is a silent hole, and a lost vote followed by later records is not an old disk, which is all that R13 covers |
| XOR parity over the frames | Also repairs extent data, but a write at depth 1 grows by a block, or stays unprotected until its group is full |
| A second file for the records | Another fsync, or a window of seconds; its own rotation and handling of a full disk |
| Repeat each record, without its data, in later writes | Chosen. At depth 1 the duplicate fits in the padding |

A duplicate is written only once its record is durable, which puts it in another block and makes it a proof that the
record's data was durable too. That alone does not survive a run of bad sectors, so records of up to 4 KiB are written a
third time, 256 KiB later. Larger ones are mostly values. Recovery finds a batch of duplicates by the store's salt, which
tenants do not know, and checks that it names its own position, since a tenant can hold a backup of the node.

### The tail

The first version truncated a tail at a mutation with damaged data, as format 1 did: such a mutation can be sent to no one.
The guess was that the other copy supplies it. The test passed only because it waited for `fhv verify` before the stop. A
mirror hears of the last commit after 1 to 2 s, so without that wait it cut the whole 4 MiB write, and with it the only
intact copy of the sector that the owner had lost.

| option | verdict |
|---|---|
| Keep the mutation in the tail, without data | One damaged sector could then commit an unacknowledged write with unreadable bytes |
| Wait for empty tails at a clean stop, or copy them to the index | Does nothing for a crash |
| Cut it, keep its position, and apply it once a configuration proves it committed | Chosen: the copy's report is as before, and the rest is a merge |

## The index

| option | verdict |
|---|---|
| Report the unreadable key range, and repair it by a merge while running | Cannot repair an ownership record, the manifest or a lone survivor. The damaged table would still fail every compaction, and dropping it would expose the older entries below it |
| Two databases | Twice the space and the compaction |
| Parity in a file beside each table | A second file and sync per table, and a stale one could "repair" `CURRENT` |
| Parity at the end of each file, below RocksDB | Chosen: 6.5% of a large file, and RocksDB never sees the damage |

Beyond the parity, a start copies the readable entries to a new database. It skips the damaged key range in all levels, so
no older entry reappears. A copy that has lost entries gets a gap from the first lost address, which is a state that
replication already handles. RocksDB does not tell a damaged block's key range, so the salvage searches for it with seeks.
The first search asked only whether a seek fails, and skipped 700 intact keys between two damaged blocks. It now asks
whether a seek fails in the same block.

The first salvage tests passed, and a seeded one then failed in 13 of 15 seeds: copies had outdated entries and no
gap. Once a database holds a range deletion, an iterator of RocksDB 7.8 can drop a table's error and continue with the
levels below ([11782](https://github.com/facebook/rocksdb/pull/11782),
[11786](https://github.com/facebook/rocksdb/pull/11786)). Every scan of format 1 had that risk after a dropped copy. The
store never reads a deleted range, so its iterators now ignore range deletions, and 24 of 24 seeds passed.

The salvage needs a restart, since it changes the live bytes of every segment and makes a serving copy incomplete. A
failed read does not force one, because a lone survivor that restarts stops all its volumes (R13).

## Read errors

A checksum mismatch is proof of damage. `EIO` is not: a cable or a controller reset gives the same. A read is tried four
times in 221 ms, and even then nothing is destroyed on that evidence alone. Collection leaves the bytes where they are, and a
replay takes blocks for bad sectors only while the format file and some other block of the segment are readable.

The seeded test found that one transient error in that check failed a start. Reading the code found that a compaction
which a stop had canceled counted as corruption.

## Cost

`store_benchmark` with 1 s per job, 8336441 and format 2 alternately, on a 32-vCPU VM at a load average of 30 to 50. The
rates varied by a factor of two between runs of one binary, so only bytes and CPU time are given.

| job | disk bytes per client byte, format 1 | format 2 | event-loop CPU in us, format 1 | format 2 |
|---|---|---|---|---|
| 4 KiB write, depth 1 | 4.88, 4.82, 4.79 | 4.93, 4.85, 4.80 | 152, 137, 213 | 148, 216, 192 |
| 4 KiB write, depth 128 | 1.04, 1.04, 1.04 | 1.10, 1.10, 1.10 | 10.6, 8.6, 10.3 | 9.1, 11.2, 10.5 |
| Put of 100 bytes | 5.2, 5.2, 5.2 | 9.2, 9.0, 9.4 | 7.9, 9.8, 8.2 | 10.4, 10.6, 10.4 |
| Put of 4 KiB | 2.1, 2.0, 2.1 | 3.1, 2.7, 2.7 | 16.7, 18.7, 19.8 | 24.3, 21.0, 24.3 |
| Get after a restart | | | 6.2, 5.2, 5.5 | 5.7, 5.5, 7.8 |

Block volumes pay 6% more bytes at depth. Keys pay most, because their values are part of the record.

## Migration, and room for what follows

Format 2 reads everything of format 1, so a migration has no commit point but the format file, which is rewritten first.
Each table is then copied with parity and renamed; one that cannot be copied stays readable, and the next start tries again.

Neither the duplicates nor the parity look inside a record or an entry, so the next two changes need no new container:

- **The packed extent index** reuses the `x` keys; see [packed-extent-index.md](packed-extent-index.md).
- **Snapshot layers** have a reserved flag in each packed extent, and can take new kinds of key. `Operation` and the stored
  copy state take appended fields.

The salvage lists every kind of key in one `switch`, so a new kind does not compile until its live bytes and its lost
addresses are handled there. Either change can use version 2 until that has been released, and needs version 3 afterwards.
