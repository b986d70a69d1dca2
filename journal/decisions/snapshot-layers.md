# Snapshot layers

## Problem

A snapshot must go wherever its volume goes, and cost the head nothing. Transfers select by stamp in address order, from two
sources and in any order of chunks, while the volume is written. Whatever changes an entry's address can therefore put it behind
a cursor, and it is never sent.

## Options

Only the last was built.

| option | verdict |
|---|---|
| The owner copies old data before the first overwrite | A read and a second write for each, on both copies |
| A layer in each operation and address, after the offset | Extents have byte granularity, so the layers of a range are not adjacent in any order. A head read searches them all, or extents are cut into blocks and a 1 MiB write becomes 256 operations |
| An object per layer above the store, and a map of the head | No change to replication. But every head read needs the map, and layers can never be merged: after three years of daily backups a snapshot's read searches 1,000 of them, and a volume whose snapshots are deleted stays layered |
| Replaced versions at addresses after the head's | The entry moves ahead of the cursor, but chunks are read out of order, so it can still be missed |
| Versions share an address and differ by stamp; a layer is only a local index | Chosen |

A snapshot is a sequence, so a version's layer follows from its stamp, and the reserved flag in packed extents stays unused.
The rule "the higher stamp wins" now holds within each layer. It is still commutative, so gaps, repairs and deferred punches
needed no new logic. A layer has a copy id of its own, so neither did garbage collection, the pages or the drop of a copy.

The plan was to delete a snapshot by replicated punches. Each copy merges the layer by itself instead, which needs no log space
on a full disk and no owner. The copies then differ for a while, so a scan hides what the merge will free.

## What the stamps do not tell

- A copy with a gap does not know the snapshots in it, and would drop the versions that they see. The set travels with each
  stream's start and each batch. It is taken only up to the copy's applied sequence, so no copy is ahead of its own log.
- A source may have deleted a snapshot that its receiver still has. An index comparison is then repeated.
- A batch lists the newest version first. Otherwise a crash could keep old data without the tombstone above it, and the other
  source, whose tombstone has expired, would never correct that.
- Keeping every tombstone since the oldest snapshot would keep one for each temporary file. A tombstone stays only above an older
  version, and the merge of that version queues it again.
- A lost extent counted as recovered once a later change in its batch had the same range. With layers that can be an older
  version. The first two tests of this passed without the fix: the reference store split the older version, and the owner's scrub
  reported the loss later by another path.

## Measurements

All are from a 32-vCPU VM with tmpfs, which other work kept at a load average of 30 to 70.

`store_benchmark DIRECTORY fill history write_4k_200k`, against `history_100_snapshots`, with builds paused for the writes. Nearly
every write replaces data that a snapshot sees, which is the worst case.

| event-loop CPU in µs | no snapshot | 100 snapshots |
|---|---|---|
| 4 KiB write, depth 128 | 10.5, 7.9 | 14.8, 13.2 |
| 4 KiB read of the head | 7.2, 7.2 | 9.8, 7.0 |
| 4 KiB read of a random snapshot | | 26.7, 25.3 |
| Reading 1 MiB of changes | 136, 117 | 204, 178 |

Such a write inserts into a second ordered index, and pays its cache misses: the search for the page, the search within it and
the shift of its extents. The guess was that the page hints, one per 32 KiB, fail for sparse layers. Scaling them by each
copy's page span gave 17.1 and 11.5 µs, so it was not kept. Batching the insertions was not built: a checkpoint's 64,000 writes
meet about four per page at 4 GiB, and one per page in a larger volume.

`bench/snapshots head --nodes 3 --racks 3`, with builds paused. A new snapshot precedes each run of writes.

| NBD requests per second | no snapshot | 100 snapshots | ratio |
|---|---|---|---|
| 4 KiB write, depth 32 | 40,504; 57,032; 41,774 | 48,699; 36,331; 38,212 | 0.89 |
| 4 KiB write, depth 1 | 6,117; 6,119; 6,299 | 6,409; 6,566; 6,086 | 1.03 |
| 4 KiB read, depth 32 | 44,896; 47,534; 45,811 | 42,435; 51,955; 47,586 | 1.03 |
| 1 MiB read, depth 8 | 625; 779; 570 | 576; 852; 371 | 0.91 |
| 1 MiB write, depth 16 | 632; 754; 820 | 676; 672; 841 | 0.99 |

Without the pause the ratios were 0.76, 1.10, 1.14, 0.85 and 0.93. The target of 10% is missed for deep 4 KiB writes that all
replace a snapshot's data. A block pays that once per snapshot.

`bench/drain --kinds block,file --copies 200 --data-size 4G --snapshots 5` sent 1.026 bytes per stored byte, and 1.004 without
snapshots. What tenants overwrite during a drain is new data under a snapshot, which the count before the drain lacks. The drain
ratios were 1.59 and 3.27, one run each on a saturated machine, so they show only the noise.

Deleting 100 snapshots that held 1.7 GiB in 440,000 extents took 0.57 s of the event loop's CPU, in steps of 128 extents.
In `bench/snapshots delete --nodes 3 --racks 3`, a neighbour's longest gap was 17.2 and 19.7 ms while a snapshot of 960 MiB in
4 KiB extents was deleted, and 12.8 and 14.5 ms in as long a time without that. Three quarters of the space had returned after 15
and 10 s. A first version waited for nine tenths, and never ended; the neighbour's own garbage is the likely cause.

The simulation ran 15,748 seeds with snapshots, which created 313,583 of them, and no check of a snapshot failed.
