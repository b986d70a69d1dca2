# Bulk disk I/O in background jobs, under one scheduler

## Problem

The event loop read, verified, packed, hashed and framed every moved byte. For aged data that was 1.0 ms per MiB, so one
node moved under 1 GiB/s with its loop saturated, and a light tenant's p99 rose from 0.2 to 4.5 ms. On tmpfs each of a
chunk's reads also went through an io_uring worker. Four throttles limited the disk's queue, and none observed the tenants.

## Design

- A chunk is descriptors plus one payload with its XXH3. One job reads and hashes it; one job frames, hashes and writes it.
  In user space each end copies a byte once.
- Recovery never scans the bulk stream, so `BulkWriter` assigns positions at once and its writes complete in any order.
- A job makes one attempt. After any failure the event loop's reader repeats the read, so retries and the classification of
  damage exist once.
- `DiskScheduler` compares the tenants' disk latency beside jobs with their p99 without jobs. The old merge window used the
  merges' own latency, with a target of 35 ms, and did not limit reads. A permit is never held while waiting for space,
  or a full node could not be drained.

## Results

`store_benchmark DIR fill_first read_changes move scatter read_changes move read_moved neighbor idle move`, on a quiet
32-vCPU EPYC VM with one virtio disk; 297215a and the new path alternately, three runs each, in run order. `move` is both
ends in one process. The new side also has the packed index. The CPU times include the benchmark's polling.

| | before | after |
|---|---|---|
| tmpfs, fresh move, MiB/s | 1639, 2346, 2307 | 3748, 3641, 3589 |
| tmpfs, aged move, MiB/s | 356, 942, 964 | 3729, 1934, 3230 |
| its µs of the event loop per MiB | 1651, 1037, 1024 | 226, 426, 294 |
| its µs of all threads per MiB, with new pages | 5361, 2185, 2237 | 2342, 1787, 1776 |
| the same for fresh data | 1606, 1320, 1339 | 1548, 1589, 1641 |
| a tenant's read p99 beside it, ms (idle: 0.1 to 0.5) | 3.9, 4.4, 4.6 | 1.3, 1.2, 1.0 |
| disk, fresh move, MiB/s | 816, 1028, 856 | 948, 1210, 998 |
| disk, aged move, MiB/s | 494, 516, 521 | 501, 344, 460 |
| its µs of the event loop per MiB | 1667, 1618, 1708 | 269, 417, 284 |
| its µs of all threads per MiB | 1693, 1644, 1734 | 1949, 2725, 2002 |
| a tenant's read p99 beside it, ms (idle: 0.2 to 0.3) | 4.2, 2.9, 3.5 | 1.3, 1.3, 1.2 |
| a tenant's write p99 beside it, ms (idle: 0.5 to 1.5) | 10.2, 7.3, 7.7 | 2.8, 2.2, 2.2 |

`bench/move` on the same machine, with the new path, in MiB/s:

| | move | fio's copy | sequential read before, after |
|---|---|---|---|
| tmpfs, fresh | 329, 2987, 2899 | | |
| tmpfs, aged | 2226 | | 1155, 1447 |
| disk, fresh | 709 | 745 | 1202, 1176 |
| disk, aged | 361, 338 | 617, 599 | 485, 1180; 457, 1101 |

The run at 329 MiB/s spent 8.8 CPU s per GiB at the destination, against 1.5 in the others. It was the first to use that much
of the VM's memory, which is the likely cause; it was not profiled.

An aged disk moves 1.7 to 1.8 times slower than fio's copy, against a target of 1.3. Overwrites of 8.2 KiB on average leave,
by calculation, 168 fragments per MiB, where fio makes 125 requests: that is a factor of 1.35. The rest is not separated: the frames'
extra KiB per read, and 16 submitting threads on a device with one queue.

## Single changes

These are from a machine at a load average of 25 to 55, where throughput varies by a third between runs.

| change | gain |
|---|---|
| Jobs, with plain `preadv2` on tmpfs (78009bc) | Aged reads: 1.2 to 1.4 GiB/s become 5.5 to 10, and 1.3 to 1.7 CPU s/GiB become 0.8 to 1.3. Fresh reads cost 0.1 to 0.3 more |
| `IORING_SETUP_DEFER_TASKRUN` for the jobs' rings | Aged reads from the disk: 3.35 to 2.73 CPU s/GiB. Without it each completion woke the thread, whatever count it waited for |
| AVX2 for the payload's hash | Within the noise. The SSE2 hash took 0.075 s/GiB per end in a profile |
| `memmove` into the frames | Not timed by itself. `std::ranges::copy` had compiled to a loop that took 0.15 s/GiB |
| 4 or 2 jobs instead of 8 (not kept) | Aged reads from the disk cost 2.5 to 3.2 or 2.0 CPU s/GiB instead of 2.7, at 300 to 408 or 335 MiB/s instead of 407 |

Wrong guess: threads would not add CPU time. On this disk they do, by 15 to 65%: a tenth of the profile is the spin lock that
their submissions share. A device with a queue per CPU was not available. On tmpfs, the largest costs left are the allocation
of pages and the cache misses of the copies.

Creating three segment files ahead left them unused once a small store became idle, which a test of freed space noticed. Only
a store with 32 MiB segments and spare space now creates more than one.

## Relocating neighbors

Collection writes each batch in address order. That joins neighbors only if they were written at about the same time. Commit
142a1f5 instead rewrote every 256 KiB region with 16 or more fragments that a victim touched, and 94be012 removed it.

| 1 GiB under random overwrites, on the disk | without | with |
|---|---|---|
| Bytes written per tenant byte | 1.19 to 1.21 | 1.24 to 1.34 |
| Read speed right afterwards, MiB/s; quiet and loaded machine | 616; 335 | 699; 449 |
| The same after 10 idle seconds; loaded machine | 387 | 1198 |

The message of 94be012 expected a multiple of the writes, and that is wrong: the scheduler slows collection beside tenants, so it
falls behind instead. Its volume then stays aged. Keeping up would rewrite 256 KiB for every eight overwrites, which is three
times the tenants' bytes. So the gain is large only on a node without writes, which a real host rarely is, whereas the idle gap
of a benchmark would remove the ageing that it means to measure. A move defragments at no extra cost.

## Aged moves from the disk, measured again

Twelve disks of 384 MiB were aged together on two nodes of a quiet 32-vCPU VM with one virtio disk, and then moved one at a time, each with
one setting. fio's copy of 1.5 GiB ran before, between and after them: 564, 565 and 577 MiB/s, and 459 in its first run.

| setting | MiB/s | CPU s per GiB | kept |
|---|---|---|---|
| Unchanged | 434, 432 | 6.5, 5.8 | |
| Reads of whole 4 KiB blocks: 12.5 KiB each instead of 9.5 | 454, 477 | 6.4, 5.5 | yes, for jobs |
| 4 jobs instead of 8 | 404, 436 | 4.6, 3.7 | no: the saving is probably the lock of this disk's single queue |
| Writes of 4 MiB, which halve the flushes | 397, 435 | 6.2, 5.1 | no |
| Both of the last two | 431, 430 | 4.1, 3.8 | no |
| Reading through gaps of 48 KiB instead of 16 | 424 | 6.1 | no |
| A quarter of the reads in flight per job | 412 | 3.9 | no |

That is 1.31 times fio's time unchanged, and 1.19 to 1.25 with whole blocks. The earlier 1.7 to 1.8 was `bench/move` on another VM, and
was not repeated, so most of the difference from it is unexplained and may be the machine or the population.

The calculation of 168 requests per MiB above was wrong. Pieces within 16 KiB of each other share a request, and the disk counted 123,
which is about what fio makes.
