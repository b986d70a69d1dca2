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
