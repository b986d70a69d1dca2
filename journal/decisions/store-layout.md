# Extent layout: redirect-on-write, not in place

## Problem

Extents can be overwritten in place in sparse files, or appended to a log with an index that points into it. A mutation
must be atomic, and must stay revocable until both copies hold it, so an in-place layout needs a journal as well.

## Comparison

Commit d31f305 has both behind `bench/store_benchmark` (`IN_PLACE=1`); the commit "Remove the in-place extent layout"
takes the loser out. The in-place side is an upper bound: no checksums, no stamp index, no recovery, and large writes go
in place once, without atomicity. This first comparison is of the store alone; `merge_256k` and `read_changes` are the
drain's two halves. The last section compares whole drains.

Three alternating runs, 2 s per job, four 1 GiB volumes, on a 32-vCPU EPYC VM with one virtio disk. Other programs kept
the load average between 67 and 167 and used the same disk, so only the large differences mean anything. Requests per
second, in run order:

| job | redirect-on-write | in place |
|---|---|---|
| 4 KiB write, depth 1, thin | 890, 816, 719 | 67, 954, 353 |
| 4 KiB write, depth 32, thin | 12,317, 9,023, 15,564 | 958, 9,495, 2,602 |
| 4 KiB write, depth 128, thin | 23,223, 19,618, 40,066 | 1,398, 16,122, 6,835 |
| 4 KiB write, depth 128, prefilled | 27,000, 24,907, 31,943 | 16,531, 10,333, 12,428 |
| disk bytes per client byte in that job | 1.04 to 1.08 | 2.02 |
| 1 MiB write, depth 8 | 568, 170, 413 | 182, 166, 412 |
| 4 KiB read, depth 1 | 3,734, 5,238, 3,766 | 2,755, 3,465, 1,789 |
| 4 KiB read, depth 32 | 5,370, 17,983, 16,513 | 13,368, 33,839, 18,509 |
| 1 MiB of a partly overwritten volume | 274, 389, 246 | 611, 606, 745 |
| merge of 256 KiB, depth 32 | 679, 2,103, 969 | 1,109, 2,714, 2,075 |

Redirect-on-write wins small writes by about 2 times, and by more on thin volumes. It loses sequential reads of
fragmented data by about 2 times, and deep random reads and merges by less, partly because only it computed checksums
(before they used AVX2). Tenants mostly write small blocks, and a drain is bound by links, so redirect-on-write stays.

The short jobs flatter it, since they end before garbage collection starts. In one longer run of random overwrites of
4 GiB, disk bytes per client byte were 1.08 to 1.17 for the first 100 s, and then 2.41, 1.62 and 1.85 per 20 s, as the
segments of the initial fill all became sparse together. The steady state was not reached.

## Checksums in frames

Checksums per 4 KiB in the index would cost 1 KiB of index per MiB, and need rehashing when a byte-granular write splits a
block. With a checksum in each 1 KiB frame, an index entry is 24 bytes whatever its length, one pass covers both log
records and data, and a 4 KiB read is 5 or 6 KiB. The cost is a copy, which `O_DIRECT` alignment needed anyway.

Debian's libxxhash uses SSE2, and was 39% of the CPU time of a fill and a read of it. The same function compiled for
AVX2 takes 47, 26 and 49 ns per frame, against 115, 110 and 94.

## The index lookup in each write

`allocated_bytes` and each segment's live bytes must be exact, so a write looks up what it replaces. The guess was that a
RocksDB seek with a reused iterator would be cheap enough. It was 47% of all CPU time, almost all cache misses. Decoded
512 KiB pages of the index brought the lookup to 10%. The insertion into the write buffer, which used to find its path
warm, is now 19%; a B+ tree with inline keys [replaced it later](sustained-writes.md). Event-loop CPU per write at depth 128 was 18 to
21 us before and 14 to 18 us after in most runs, system calls included, on the loaded machine.

## Prewriting

Zeros are written ahead of small log writes. Median latency in microseconds, three alternating runs of 1 s, by the largest
mean write size that is prewritten:

| limit | depth 1 | depth 32 | depth 128 |
|---|---|---|---|
| none prewritten | 1,900, 2,464, 1,586 | 2,206, 5,690, 6,022 | 4,449, 7,889, 8,792 |
| 96 KiB | 1,427, 1,970, 1,631 | 1,990, 1,664, 1,817 | 5,320, 4,193, 4,055 |
| 1 MiB | 2,098, 1,425, 258 | 2,272, 1,245, 1,732 | 4,349, 3,525, 3,860 |

The noise exceeds the differences between the last two, so 96 KiB was kept, since it writes less. At depth 1 a 4 KiB write
costs 4.5 disk bytes per byte until segments are recycled: 8 KiB with header and padding, and as much in zeros. A
100-node drain benchmark wrote 275 MB/s before the drain began, so quiet streams now prewrite only up to 16 KiB.

## Failures found

- RocksDB's automatic recovery from a full disk blocked the manual `Resume`, so checkpoints kept failing after the reserve
  was released. The first full-disk test passed only because it restarted the store.
- Removing tombstones during a merge's 20 ms wait for its data could bring deleted data back. They now stay while a merge
  is in progress.
- The disk stalled when a drain dropped 800 copies. Two causes were found by inspection and fixed, without a new run of
  that size: an unlink of one segment takes 6.5 to 21 ms under the `discard` mount option, and garbage collection moved
  data that was dropped next.
- With the durable flag removed from log writes, the power-loss test fails on both ext4 and XFS.

## Two faults of the index, found by repeating the tests

- **Torn manifest.** `PowerLossTest` on ext4 failed in 2 of 60 runs under load: RocksDB refused a manifest whose last
  record failed its checksum. Its `best_efforts_recovery` was rejected without a trial, since it would also accept real
  damage as an older checkpoint. Each change now writes a new manifest. 64 further runs passed. The cost, a file and two
  more syncs per flush or compaction, was not measured.
- **Flush that does not wait.** That change slowed flushes, and `FullDiskTest` then lost acknowledged metadata in 6 of
  48 runs. The first guess, a fault of the new manifests, was wrong: with either setting, every `Flush` after a `Resume`
  returned while its memtables were unwritten. The commit now waits for them. 100 further runs passed.

## The comparison again, on a quiet machine

The same commit, d31f305, on an otherwise idle 8-vCPU VM: three alternating runs of 2 s per job, requests per second.

| job | redirect-on-write | in place |
|---|---|---|
| 4 KiB write, depth 1, thin | 4,696, 5,829, 4,743 | 4,219, 4,495, 4,055 |
| 4 KiB write, depth 32, thin | 49,569, 69,880, 52,033 | 22,591, 21,099, 19,189 |
| 4 KiB write, depth 128, thin | 81,600, 101,811, 71,766 | 29,526, 15,235, 26,089 |
| 4 KiB write, depth 128, prefilled (second of three jobs) | 67,129, 70,495, 55,029 | 50,158, 43,653, 40,813 |
| disk bytes per client byte in that job | 1.07 to 1.10 | 2.02 |
| 1 MiB write, depth 8, thin | 1,077, 1,026, 955 | 1,186, 762, 988 |
| the same, overwriting | 1,142, 973, 899 | 2,039, 1,749, 1,163 |
| 4 KiB read, depth 1 | 15,512, 13,164, 14,470 | 19,761, 18,708, 15,794 |
| 4 KiB read, depth 32 | 32,592, 28,004, 33,371 | 93,849, 98,643, 76,749 |
| a transfer's source: 1 MiB of a contiguous volume | 1,477, 1,924, 1,473 | 2,033, 2,321, 1,747 |
| the same after 6 s of random overwrites | 592, 553, 516 | 2,295, 2,173, 1,427 |
| a transfer's destination: 256 KiB, depth 32 | 5,382, 5,729, 4,151 | 9,176, 10,511, 4,727 |

The redirect-on-write reads ran beside garbage collection, which the 1 MiB job had started and which then had no limit on
its queue depth. In place wins reads, large overwrites and both halves of a transfer, helped by having no checksums and no
index. Redirect-on-write stays: it wins small writes by 1.3 to 6.7 times at depth 32 and above, and its slowest transfer, 516
MiB/s, is still 40 times a 100 Mbit/s link. On 10 Gbit/s links a fragmented volume would be bound by the source's disk.

## The comparison in a drain

That in-place layout had no stamps, so it could not run under a node. Commit f16efee has one that can (`FHV_IN_PLACE=1`),
and 2b0358b removes it. The index keeps the stamps, each object is a sparse file, a tenant's write goes to the log and is
written back a second later, and a merge is written once, in place. It is again an upper bound: the files have no
checksums and are never freed.

`bench/drain --nodes 20 --copies 100 --data-size 1600M --kinds block --before 4s --generators 2`, seeds 1 to 3, alternating on
an otherwise idle 8-vCPU VM. The unthrottled runs add `--tenant-iops 300 --probe-count 4`. All twelve read every byte back
with no wrong block and no tenant error. The binary was built on e3471d8.

| measure | redirect-on-write | in place |
|---|---|---|
| 100 Mbit/s links: drain ratio, at a roofline of 7.5 s | 1.47, 1.45, 1.43 | 1.54, 1.42, 1.32 |
| p99 of unmoved tenants during that drain, in ms | 68, 62, 66 | 80, 72, 66 |
| Unthrottled links: drain in s | 2.04, 2.13, 2.60 | 3.38, 3.09, 3.05 |
| p99 of unmoved tenants before that drain, in ms | 5.1, 3.5, 3.9 | 62, 58, 10 |
| The same during it | 78, 75, 96 | 43, 73, 67 |
| `bench/move --data-size 1G`, contiguous: MiB/s | 535, 550, 622 | 409, 466, 535 |
| Its destination's CPU s per GiB | 1.5, 1.5, 1.4 | 3.3, 2.9, 3.0 |
| 64 MiB in random 4 KiB blocks of a 4 GiB disk, in s | 0.91, 0.49, 0.37 | 1.03, 0.67, 0.70 |

The guess from the store benchmark was that in place wins both halves of a transfer. On throttled links the layouts are
equal within the spread. On unthrottled links in place loses, probably because a destination writes into holes and syncs each
file separately, where one bulk stream serves all volumes. These volumes were written sequentially, so the source's advantage
on fragmented data did not show. Under the in-place layout, the 4 TiB disk of `bench/move` lost its owner before its moves
ended; that was not investigated.
