# An index of the keys that changed since a snapshot

## Problem

After 1% of a million small files or objects had changed, the increment's export took 37% and 17 to 26% of the full one, against a target of 5%.
The store skipped an index file only if its highest stamp was old, and one compaction puts a change into every file. The owner then read 350 MB
through RocksDB's iterator to find 2.6 MB ([tree-backups.md](tree-backups.md)). A move has the same effect as a compaction.

## Options

Only the last was built.

| option | verdict |
|---|---|
| A highest stamp per block | Half of the blocks have a change |
| Each file lists its newest keys | It infers the change from an age, and fails when a file has more than the guessed share |
| The keys of the snapshot's layer | It lacks the new keys |
| An index by stamp | A stream is in key order and resumes at a key, also on another owner. Each page would sort all changes |
| A set of changed keys, without values | One random block of the head per key. The bucket's lookups below show the price: about 20 µs each, or 400 ms for the tree's 20,000 records |
| A copy of the changed entries, per interval between snapshots | Chosen. A listing is a sequential merge, and the existing code drops an interval as it does a copy |

The index is local, and derived where a key is stored. So a move, a failover or a replay builds it with no change to the protocol, and a scan of the head
gives the same answer whenever it is missing. An interval starts only at a snapshot that no stored stamp exceeds, so it is complete by construction.

- **A replaced entry leaves its interval.** Keeping it looked harmless, since the higher stamp wins. But the tombstone above it can expire, and the key would return.
- **Intervals are never merged.** An old manual snapshot beside hourly backups would collect one per hour. The oldest are dropped beyond 128, or beyond a quarter of
  the head's bytes, where a scan costs at most four times as much. That also bounds the space, and ends the double writes of a bulk load.
- **The list is in a structure whose unknown fields 0.4.0 skips.** It drops them when it changes the copy, so it cannot leave an outdated index. The entries then leak.
- Extents are not indexed. Their pages are 100 times denser than keys, and their data dominates an export.

## Where the time went next

With the index alone, a bucket's first increment took 275 ms of a full export's 4.5 s, and its repetition 84 ms, at a load average of 80. The benchmark's repeats would have hidden that,
since the value cache answered them. The export compares each row with the base's, and the lookup of that read the head first, only to learn that the key had changed.
It now goes straight to the layers.

A new key is still looked up in the layer of each older snapshot: with eleven of them, that was 70% of the owner's time. A backup keeps one.

The exporter also requests a bucket's next page before it compares the previous one. For 120,000 objects at a load average of 78, that took the full export from
0.74, 0.76 and 0.61 s to 0.63, 0.61 and 0.59.

## Results

`bench/standby bucket --nodes 3` at 7bf24c78, on an idle 32-vCPU VM in tmpfs. Each run replaces another 10,000 of a million objects.

| full export | increment | the same right after a move | its import |
|---|---|---|---|
| 1.57, 1.43, 1.57 s | 43, 54, 45 ms | 70, 78, 92 ms | 0.30, 0.24, 0.18 s |

The limit is 1% of the full export plus about 10 ms for the process and its lookups, so 25 ms. The 25 to 45 ms that a new owner adds miss the target in two runs, and were not
profiled. Its block cache is empty, and it is still checkpointing the copy.

The tree was measured only at a load average of about 80, before the benchmark had new changes per run or a move: 7.09 and 7.18 s in full, and 67, 74 and 64 ms for the increment, of which the first
was cold. The owner spent 34 ms, two thirds of it in the listing. On the idle VM the run was stopped after 170 s, most likely while it still created the files.

## The cost for writers

A volume without snapshots tests for an empty list. The event loop's CPU time per put of 100 bytes through S3, in µs, at a load average of 78 to 194:

| | before | with the index |
|---|---|---|
| No snapshot | 19.1, 20.1, 19.8 | 18.6, 18.1, 19.8 |
| Replacing an object of a snapshot | 20.1, 16.8, 17.2 | 18.7, 17.0, 21.9 |

That is within the noise. An indexed key is written twice at a checkpoint and in compactions, which was not measured.

## What stands in the way: splits

The one increment that spans a split still compares every row of the moved keys at both cuts. With 135,000 objects whose two ranges had both split, it took 1.0 s,
twice the full export, and the next one 0.15 to 0.18 s for 3.7% new objects. It sends only the changes. A range splits once per doubling, and that costs more per record than the comparison does.

The index cannot answer, since a slice gives each row a new stamp, and the recipient forgets the deletion of a row that no layer of its own has. The fact would have to travel:
the donor lists a slice's changes since its latest cut, the recipient records every later write of those keys until the next cut, and restores, imports and accepted losses void both records. It was not built.
