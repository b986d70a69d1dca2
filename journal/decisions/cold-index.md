# Index reads that do not block the event loop

## Problem

A lookup that missed the caches read RocksDB's files on the event loop, so one volume with a cold index delayed all others
on its node. Transactions run without suspension, and a read sees the state at the time of its call, so a lookup cannot
simply be awaited.

## Options

| option | verdict |
|---|---|
| Read from a snapshot on a worker | Needs snapshots of the uncommitted changes, and pins on data whose position is not yet known |
| RocksDB's `kBlockCacheTier`, and a retry | Each miss of the block cache costs two thread switches, although the kernel usually has the block |
| `RWF_NOWAIT` in the file layer below RocksDB, and a retry | Chosen. A warm index costs nothing more |

A worker repeats the lookup that missed and discards its result, so it cannot deliver an outdated entry. The caller then
starts again, including its checks. A cursor's load reads four times as far as the cursor had come, so a long scan needs few
attempts. After 32 the read blocks, which `fhv_store_blocking_index_reads_total` counts.

The file layer records a miss in a thread-local flag, and the store trusts that flag instead of RocksDB's status. RocksDB
carries on when it cannot read a filter, and has dropped iterators' errors before (see [store-format-2.md](store-format-2.md)).

An apply cannot be repeated, so both copies load what a mutation replaces while they sync it. The owner commits only after
that.

## Measurements

`store_benchmark DIRECTORY age_10m evict_index reopen JOB`, 2 s per job on a busy 32-vCPU VM with ext4, single runs. The delay
of a 1 ms timer stands for a neighbor's.

| job | one entry per extent | packed | packed, with loads on workers |
|---|---|---|---|
| `read_aged_d32`: reads/s | 3,865 | 4,441 | 17,126 |
| Timer delay: p99; maximum, in ms | 20.9; 36 | 11.3; 18 | 2.7; 5 |
| `write_aged_d128`: writes/s | 3,782 | 3,410 | 20,088 |
| Timer delay: p99; maximum, in ms | 52; 62 | 67; 143 | 10.4; 14 |

The remaining delay is CPU time. A miss costs the loop about 40 µs, since it searches twice and the kernel submits the read
from the calling thread, and one pass of the loop handles all 128 requests.

## The replay

After a power loss the replay finds a cold index too. Commit 6c9a9df read 512 records ahead and loaded their entries on 16
threads. Replaying 30,000 random writes over ten million extents took 2.25 s with it and 2.24 s without, probably because a
miss costs about as much CPU as this disk takes to answer. It was removed.

Over 100 million extents the same replay took 5.0 s with the lookahead, and was not timed without it. A checkpoint starts after
about 44,000 changed pages, so a start after a power loss can take 7 s there, and more if a checkpoint was in progress.

## What still waits for the disk

- A destination applies a forwarded write at once, because forwards must stay in order. So does a copy that settles its tail
  at a change of generation.
- The lookup of an archived ownership record, and the scans that repair damage.
- File systems without `RWF_NOWAIT`.

A listing of a range longer than 40 MiB stops after 65,536 extents, since its retries would otherwise be quadratic. `SEEK_HOLE`
then answers with the end of the file, and a punch subtracts too few bytes from the file's block count.
