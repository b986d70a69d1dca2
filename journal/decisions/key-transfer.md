# Moving keys off the event loop

## Problem

A move took 185,000 objects or 48,000 files a second, and raised a neighbour's p99 to 100 ms. A tree's metadata stays in its root, so this rate
bounds the number of its files. Extent bytes were handled on other threads, but each key passed the event loops nine times:

| node | passes on its event loop |
|---|---|
| source | A scan to split the range; a scan, a checksum, the encoding and LZ4 for the pull; a scan and a digest for the comparison |
| destination | LZ4, the decoding and a checksum; the log record and the write buffer; a scan and a digest for the comparison |

Up to 32 pulls of 1 ms each were ready in one pass of a loop, and a tenant's write needs several passes. The comparison took one round trip per 4,096 keys.

## Options

| option | verdict |
|---|---|
| A flat format for runs of keys, with its own scan, wire format and comparison | No, on paper. Layers, flattened ranges and the stamp filter would exist twice, and nodes of 0.4 would need the old path too |
| The existing scans on a worker, over an image of the key table | Built. The wire format is unchanged, so each end gains by itself, also beside a node of 0.4 |
| The destination ingests a table file per pull, and logs nothing | No, on paper. The file would be ahead of the checkpoint, so the log's replay would meet keys that its byte counts lack |

An image is a RocksDB snapshot, the frozen write buffer, and a copy of at most 1,024 entries of the active buffer. A range that has more ends
early. A range that starts with fewer than 64 keys stays on the loop, so a disk's move has no further handoff or round trip.

## Checkpoints

With the scans on workers, the destination's loop was half idle, and waited for checkpoints. One thread inserted the sorted write buffer into a
memtable, at 0.65 µs per key, and another then flushed it, at 0.45 µs. A commit of 1 MiB of keys or more now writes its tables directly, and ingests those of
both families in one change of the manifest. That is as atomic as the flush, so the log's replay is unchanged.

- The first version refused deleted ranges, and so almost never ran: every freed segment deletes a range of summaries.
- A commit with many deletions still flushes, since only a flushed table is marked for compaction by its deletions. So does one that meets a full disk.
- RocksDB ingests by a hard link. After a crash, the leftover name would let the next commit truncate a live table, so the link is a rename.
- RocksDB deletes the tables of a failed ingestion. If only the directory's sync after the new `CURRENT` had failed, the index then lacked them and no longer opened. The file system now keeps every table while that outcome is unknown.
- An ingestion reads the tables that it may overlap, so a damaged one failed the checkpoint and stopped the node. Such a commit now flushes.
- The faults of ingestion in RocksDB 7.8 (pull requests 5958 and 10922) need unflushed writes, and the memtable is empty between commits.

## What each change gains

`bench/keys`, three alternating runs at a load average of 85 on 32 cores:

| | bucket, million keys a second | CPU, µs per key | event loops of owner, mirror and destination, µs per key | tree, million keys a second |
|---|---|---|---|---|
| Before | 0.57, 0.62, 0.61 | 5.1 | 0.90, 0.70, 1.29 | 0.52, 0.51, 0.57 |
| Scans, codec and comparison on workers | 0.79, 0.97, 0.85 | 4.5 | 0.06, 0.01, 0.50 | 0.67, 0.67, 0.66 |
| With ingested checkpoints, and the streams that arrived meanwhile | 1.40, 1.28, 0.78 | 3.8 | 0.05, 0.01, 0.49 | 1.06, 0.91, 0.72 |

Without the streams, one run with ingestion at a load average of 19 gave 1.75 million. The 185,000 objects a second of the problem came from another
workload, and this benchmark never showed so few.

## The destination's loop

The destination's loop was then busy throughout, so its 0.46 µs per key was a floor of 2.2 million keys a second. Its profile was flat: about a third each
for the log record with its copies, for the write buffer, and for page faults, the value cache and the freeing of the batch.

That loop was also why the neighbour's p99 missed its target. It rose from 0.5 ms to 1.5, 1.6, 3.7 and 4.6 ms in the four runs with spare CPUs. A write needs several
passes, and each had a merge step of 0.13 ms.

| option | verdict |
|---|---|
| Merges pause for the time of a step while tenants are active | Not built. It halves the rate of every real drain of keys |
| The write buffer keeps the sorted runs of a worker beside its tree | Not built. Every lookup would search one more structure |
| **A worker builds the tree's leaves, and the loop links them** | Built. Lookups are unchanged, and the loop touches one key in 16 |

The worker also encodes the log records and frees the batch. A step is linked only if one seek finds no live or deleted key in its range, so no stamp needs a comparison; any other step, and
the replay, insert each key as before. The value cache remembers absent keys, and would need a step per key, so it now forgets all of them at once by an epoch.

`bench/keys --objects 2000000 --files 100000`, three alternating runs at a load average of about 100 on 32 cores, which doubles every CPU time:

| | before | after |
|---|---|---|
| Bucket: the destination's loop, µs per key | 1.03, 0.99, 1.06 | 0.51, 0.59, 0.50 |
| Tree: the same | 1.38, 1.25, 1.36 | 1.02, 0.90, 0.68 |
| Bucket: the neighbour's p99 before and during the move, ms | 7.5 to 30, 5.5 to 52, 5.6 to 42 | 4.3 to 39, 7.8 to 31, 3.7 to 19 |

Those figures include the neighbour's own writes, which the tree's shorter move amortizes less. At that load the p99 is the wait for a CPU, and shows nothing.

In the profile of that loop, merges now have 39%: 23% for the log, which copies each record three times for its duplicate, 6% for the seek, and 6% for the links. The images for the comparison have 5%, and the
passes over a received chunk 3%. Most of the rest is the neighbour.

## Wrong guesses

- The first neighbour wrote at depth 1 and counted from the due time. Its own backlog gave a p99 of 87 ms, and a search for a stall of the loop found none.
- A file seemed to have three keys. It has four, with its position in the directory.
