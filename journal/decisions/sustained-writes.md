# Sustained 4 KiB writes

## Problem

Four prefilled volumes took 81,000 writes/s for 2 s, but 42,000 for 2 minutes, with a p99 of 14 ms. A profile 30 s into such
a job gave these shares of all server CPU time, polling included:

| cost | share |
|---|---|
| Garbage collection looking up a victim's extents in RocksDB, one seek per write that the segment had received | 16% |
| Compaction of the extent index, which a checkpoint per second started every other second | 7% |
| Insertion into the `std::map` of uncommitted changes | 5% |

## Changes

Unless stated, the job is `bench/io nbd_write_4k_4_volumes_prefilled --data-size 1G`. Single runs show only large effects.

| change | measure | before | after |
|---|---|---|---|
| A B+ tree with the first 31 key bytes inline | Its share of `store_benchmark write_4k_d128` on tmpfs, `memcmp` included | 17.6% | 5.8% |
| | Event-loop µs per write there, three alternating runs on a loaded machine | 7.5, 9.6, 8.3 | 8.1, 9.2, 7.6 |
| That, and live extents from the extent cache | 35 s on 32 vCPUs, one run: writes/s; CPU s per million; node's MiB | 55,507; 114; 207 | 60,899; 100; 95 |
| Checkpoints for space every 8 s, and more recycled segments | The same | 60,899; 100; 95 | 61,545; 97; 98 |
| 4 reads of 128 KiB in flight for garbage collection, instead of 64 of 1 MiB | 40 s on 8 vCPUs, one run: writes/s; p99; p99.9 in ms | 51,998; 13.3; 19.8 | 56,410; 5.7; 8.4 |
| No collection of a segment that fell below half live in the last 0.25 s | 1 MiB writes on 8 vCPUs, three runs, not alternating: longest in ms | 44, 47, 61 | 17, 17, 15 |
| | Their MiB/s; disk bytes per byte | 1,025, 991, 913; 2.1 | 1,062, 1,002, 1,135; 2.0 |

The guess was that CPU explained the fall. Removing most of it gained 10% and left the p99 at 13.7 ms. The tail came from
the disk's queue: a log write and its flush each waited behind the reads of eight collectors.

The tree is own code. Debian 12 has no tlx, and Abseil's B-tree fixes a node at 256 bytes, which is six such keys.

## Not kept

| change | result |
|---|---|
| Collecting at 12.5% live instead of 25% | One run: 64,368 writes/s against 61,545, and 3.0 disk bytes per byte against 3.2. By calculation it needs a fifth more space |
| Compacting the extent index after 4 checkpoints instead of 2 | Timed only together with the rarer checkpoints. It adds sorted runs to every cache miss, and a crash test then met no compaction |

## Collecting later while space is plentiful

Collecting at 12.5% live was first rejected for its space. But space that nothing else needs costs nothing, so the limit now
depends on the free space: 12.5% up to half full, and the former 25% at three quarters. Two alternating runs of 35 s on an
idle 8-vCPU VM, whose host was slower in the second:

| limit | writes/s | CPU s per million | MiB/s that collection reads |
|---|---|---|---|
| 25% | 40,143, 43,100 | 95, 90 | 180, 194 |
| 12.5% | 52,006, 41,523 | 75, 90 | 84, 68 |
| 6.25% | 54,033, 46,095 | 73, 82 | 31, 26 |

By calculation the segments take 1.85, 2.4 and 3.0 times the live data, and the last step was not worth its space. In runs of
45 s on 2 GiB, all changes of that day together gave 39,445 and 37,995 writes/s against 37,114 and 36,325.

The guess was that the disk's bandwidth limits this job. On that VM it does not: with and without prewriting, at 690 and
346 MiB/s of disk writes, a growing store took 41,778 and 39,089 writes/s, and the steady state took as many. The loops were
55% busy, so the limit is the latency of a batch through four sleeping threads and the flush.

Five minutes with `--data-size 2G`, alternating, each kind on an idle 8-vCPU VM of its own:

| measure | e3471d8 | 8cd001c |
|---|---|---|
| Prefilled: writes/s | 37,957, 32,354, 30,580 | 40,260, 35,273, 41,473 |
| Their CPU s per million | 107, 115, 117 | 86, 89, 83 |
| Thin: writes/s | 43,593, 40,088, 39,779 | 51,257, 44,476, 49,603 |
| Their CPU s per million | 92, 99, 100 | 69, 78, 70 |

On 32 vCPUs one run of 44b1481 gave 46,004 writes/s at 64 CPU s per million, and an earlier one with polling, on another VM,
51,132 at 109. The two were not timed alternately, so giving up polling may have cost sustained writes there.
