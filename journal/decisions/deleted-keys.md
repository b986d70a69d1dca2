# Scans over deleted keys

## Problem

A deleted key stays in a write buffer, and then as a RocksDB tombstone, until a compaction. A scan stepped over all of them on the event
loop, at about 140 ns each. After the deletion of 94,000 objects, every listing of that bucket took 14 ms, and a client of another
bucket on that node waited as long (`bench/bucket-splits --phases deletion --deleted-objects 100000`). A split deletes half of a range,
and a file tree's directory has the same problem.

## Options

| option | cost |
|---|---|
| Checkpoint after many skipped deletions, and compact files that hold mostly deletions | Both existed. They act seconds later, and did not within the 2 s of the measurement |
| Compact the range while the request waits | Not built: it rewrites live data too, and does nothing for the write buffers |
| End a listing's page early, with a key from which it continues | Not built: it covers one command, and not the check of DeleteBucket, a split or `readdir`. Each listing still pays for every deletion |
| **Fail the cached read after 2,048 steps, cross the rest in steps, and remember the empty ranges** | Chosen. It is in `Table`, so it covers every scan of keys. A put costs one lookup in a map that is usually empty |

With the same deletion, the first listing takes 22 ms in steps of about 0.3 ms, and each later one 1.1 ms, as in a bucket without deletions.
RocksDB reports where it has stopped through `max_skippable_internal_keys` and the property `rocksdb.iterator.internal-key`.

## Wrong guess

Every stop of RocksDB counted against the budget. Where buffered puts had replaced the deleted keys, each stop lay at a live key, no
empty range was recorded, and each retry failed at the same key. The randomized comparison with a map never ended. A gap's first stop is now free.

## Limits

A request is retried 32 times, and each crossing covers 1,100 live keys. One that meets more separate long gaps, such as a listing with a
delimiter over many emptied prefixes, crosses the rest on the event loop, once. Gaps below 128 deletions in the database are not noticed.
