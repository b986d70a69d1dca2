# A packed extent index

## Problem

After months of small overwrites a disk has an extent per block. Each was one RocksDB entry, and one more in its segment's
summary: 53 to 61 bytes, or 1.4% of the data. Merging one cost 3.6 µs of CPU, and planning its transfer 0.4 µs.

## Options

| option | verdict |
|---|---|
| One value per aligned MiB | A point lookup, but extents have byte granularity, so a value has no size limit. A punch can span 2^63 bytes, and a tree of small files would still have an entry per file |
| Keep `x` entries as an overlay on packed values | Small checkpoints, but every lookup merges two kinds of entry, and something must fold them |
| Pages of a bounded number of extents, keyed by their end | Chosen. A page spans objects and holes, so a new file needs no lookup. An entry of format 1 is a page of one extent, so there is no migration |

Only the last was built. Pages are changed in a write-back cache and encoded once per checkpoint, in steps. Stamps and
positions have one byte width per page, and everything else is omitted when it continues from the previous extent. Stamps
never coalesce. After a move the positions are adjacent, so they take no bytes, and a read joins them into one piece.

## Measurements

`store_benchmark DIRECTORY age_10m ...` stores ten million extents of 16 bytes, one per 4 KiB, with random 30-bit stamps. All
figures are from a 32-vCPU VM that other work kept busy, and are single runs unless stated.

| | one entry per extent | pages of 64 |
|---|---|---|
| Index bytes per extent, with summaries and parity | 53 to 61 | 11.9 |
| CPU to merge an extent, in random order: event loop; process | 1.2; 3.6 µs | 0.61; 0.84 µs |
| Event-loop CPU to plan an extent's transfer | 0.41 µs | 0.04 to 0.05 µs |

Those positions take 2 bytes and their lengths and gaps 2 or 3. Real 4 KiB extents spread over a TiB of log take 5 and 0, so
the size is about the same: 0.3% of the data. By calculation, 1.4 dead writes per live one add 5 bytes of summary, for 0.42%.

A checkpoint rewrites each changed page, which was the feared cost. Random writes over those extents, for 6 s:

| extents per page | 1 | 16 | 64 (chosen) | 240 |
|---|---|---|---|---|
| Disk bytes per client byte | 1.91 | 1.47 | 1.42 | 2.34 |
| Process CPU per write, in µs | 67 | 39 | 33 | 46 |
| Index afterwards, before the compactions ended, in MiB | 650 | 209 | 148 | 204 |

An index of several more levels will compact more per write. That was not measured.

With `age_100m`, 100 million extents on 1.6 GB of real data:

| measure | result |
|---|---|
| Index | 14.1 bytes per extent: 0.34% of the 410 GB that 4 KiB extents would hold |
| Resident memory after the merges; after random reads and writes | 321; 508 MiB |
| Start after a checkpoint, with the index out of the page cache | 0.15 s |

That store had about 50 segments instead of 12,500, whose live bytes a start also loads.

## Wrong guesses

- The first version searched a `std::map` of pages, on the guess that one search per write would not show. With the search
  inside the page it was 17% of the profile of `write_4k_d128`, and the event loop took 7.3 and 6.7 µs per write instead of
  6.2 and 5.4. With a direct-mapped table of hints and an interpolated slot it took 8.5 and 5.3 instead of 7.4 and 6.1, and the
  process 13.4 and 9.1 instead of 15.1 and 12.7.
- Sorting a segment's summary at the checkpoint stalled the loop for 0.2 s when the extents were tiny. A summary is now
  written in parts of 4,096 entries.
- Every merge in progress ran one step per pass of the loop, so 64 of them delayed a timer by 20 ms at the 99th percentile.
  They now take turns, and the delay is 0.6 ms.

## Keys

Merging keys of 24 bytes with values of 200 cost 1.18 µs each on the event loop and 3.9 µs in the process. One cursor per step
now proves the keys new, the write buffer remembers its last leaf, and the commit's batch is allocated once. Measured
together, that gave 1.02 and 3.4 µs, or 610,000 keys per second and node. The profile is flat from there. A key is copied to the log
twice, to the buffer, the batch, the memtable and a table, and is then compacted.

Writing tables directly and ingesting them would save the batch, the memtable and most compactions, an estimated half of the
CPU. It was not built: it replaces the checkpoint's atomicity and its handling of a full disk. Entries of 4 to 16 KiB need
about 240,000 keys per second at 10 Gbit/s. Entries that are stored inline move at 130 MiB/s per node, far below the link.

`bench/drain --kinds file,bucket --data-size 2G` had ratios of 3.2 and 3.1 on the busy machine. The index and RocksDB were
6% of its CPU samples, and the kernel half, led by wake-ups. Its 800 copies hold 2.6 MiB each.

## Room for snapshots

Each extent has a reserved flag for a layer, and a reader that meets it refuses the page. A layer can also be derived from
the stamp, since a snapshot is a sequence. The head can then stay in `x` and `k` unchanged, with the versions that it
replaced under new kinds of key, so that its reads do not depend on the number of layers.
