# Full disks: growth, garbage and the reserve

## Problem

One figure, the bytes that were neither live nor garbage, admitted every write. Overwrites therefore failed whenever they
outran garbage collection, at 40% live data, and placement saw a figure that moved by tens of percent. A mutation with a
punch was exempt, so writes with zero blocks filled the file system. The reserve was released whole and once, so a program
that kept writing took it, and the next start failed.

## Two limits

Growth is compared with the live bytes, and overwrites with what collection can free. Only on a full node does the owner
look up which blocks a write allocates. The room for garbage, 8% of the capacity, follows from the highest rank that is
collected, 31/32, plus a margin for growth in flight. Small stores got 256 segments instead of 64, since six segments are
overhead: that was 9% of 1 GiB.

## Who waits

| option | verdict |
|---|---|
| One queue for the disk | Not tried: heavy writers take each freed byte, so a light one waits for every checkpoint |
| A controller that estimates the rate of collection | Not tried: it has state and constants to tune, and the owner needs the mirror's |
| Each volume may write the writable bytes once per second | Chosen. Those bytes settle where the rates add up to what is freed, which is max-min fair |

The mirror delays its reply instead of reporting a rate. That binds owners of the earlier release too, and many owners
cannot each spend the same bytes. A scheduler per disk can replace `WriteAdmission` behind `Store::admit_write`.

`bench/overwrites --directory /dev/shm`, on a 32-vCPU VM whose load average moved between 25 and 60, so that only the absence
of errors is a firm result:

| run | heavy volume's writes/s at 10% and 85% | light volume's p99 in ms: alone; at 10%; at 85% |
|---|---|---|
| 8336441 | 42,001; ENOSPC | 2.7; 3.8; ENOSPC |
| 20 s | 18,270; 6,041 | 4.0; 8.2; 9.8 |
| 10 minutes, ending at a load average of 49 | 37,205; 4,417 | 2.3; 3.5; 15.5 |
| 10 minutes, at 39 | 53,715; 4,478 | 3.2; 2.6; 12.9 |
| 20 s, at 25 | 43,417; 6,226 | 1.4; 2.9; 2.8 |
| At the same time, with collection's reads always limited to 2 of 128 KiB | 44,577; 6,158 | 1.4; 2.6; 2.3 |

The ten-minute runs miss the target of twice the usual p99, and the short ones are near it. The long ones spanned the machine's
busiest minutes, but that does not prove the cause. The limited reads were not kept: one run on tmpfs does not show what they
cost where a read takes time.

## Failures on the way

Twelve volumes with 4 MiB overwrites on one mirror of 256 MiB found four faults.

- The capacity was sampled as used plus available, less the unwritten bytes. It dipped under load, and stopped falling once
  nothing was available. It is now an estimate that moves only when it leaves the range that a sample allows.
- A held request carried the commit of the earlier ones. Until that is applied, their overwritten data is live, so the mirror
  waited for garbage that it withheld.
- Segments that a tail pins look empty. Collecting them took space and freed none.
- The first guess for the last ENOSPC was ext4's delay in reusing blocks. In fact a pin registers a segment before its file
  exists, so large writes were counted twice and raised the estimate.

## A file system that another program keeps full

Votes need log space for ever, and a segment of 32 MiB is freed only when it is complete. A reserve of two segments would cost
every idle node 64 MiB, so the blocks of checkpointed records are punched instead.

Votes that ran during a checkpoint took the space that was released for it. It failed, released everything, and lost that to
the other program. The log now waits for such a checkpoint. With 512 KiB released, and the log resuming after a failed attempt,
2 of about 22 runs of the test still failed; with 256 KiB and no resumption, none of 24. RocksDB cannot write into blocks that
we already own, so a program that takes each free block at once still wears the reserve down.

## A flush that cannot be resumed

One in about 600 disks that another program filled ended its node. RocksDB 7.8 rolls back a flush whose table fails, but not always one
that fails later, or while a compaction's manifest has failed. `full_index_test.cpp` fails each later step. The directory's sync gave the
audit's message at once. The other steps never finished when two attempts in three failed, probably because a resumption needs two manifests
in a row. Which step failed in the audit is unknown.

| option | verdict |
|---|---|
| Reopen the database in the process | Not tried: opening needs space too, and readers on other threads would need a read-only instance meanwhile |
| Let those steps wait below RocksDB, while the checkpointer releases the reserve | Chosen: RocksDB sees no error there, and the table that is already written is kept |

## The light volume's tail

The guess was that a checkpoint encoded all its pages in one step. It did not: the steps had 128 pages, and took 0.25 to 0.5 ms instead of the
assumed 0.13. Those of collection came on top. A write takes about four passes of the loop on each copy, and met such steps in each of them,
so timers in the owner showed a p99 of 2.2 ms beside a median of 0.23 ms. A profile hides this, since a poll between two steps takes 2 µs.

These tasks now yield after 20 µs, or a quarter of the loop's other work if that is more. One run of 24 s each, on a 32-vCPU VM with other load:

| steps | heavy volume's writes/s | light volume's p50; p99 in ms | its p99 within the owner | its p99 alone |
|---|---|---|---|---|
| By count | 6,655 | 0.73; 2.87 | 2.16 | 2.34 |
| By time | 6,595 | 0.49; 1.07 | 0.41 | 2.02 |

Alone it is slower, since every thread on its path has to be woken.

That did not meet the target on an idle machine. On another 32-vCPU VM, which ran nothing else, with no error in any run:

| duration | heavy volume's writes/s | light volume's p50; p99; p99.9 in ms | its p99 alone; beside a nearly empty node's overwrites |
|---|---|---|---|
| 4 minutes | 6,021 | 0.33; 4.95; 8.98 | 0.86; 1.88 |
| 15 s | 6,998 | 0.28; 3.82; 7.77 | 0.64; 2.34 |
| 15 s | 6,995 | 0.29; 3.20; 6.85 | 0.77; 2.11 |

The earlier steps were not run on that VM, so whether the slices gain anything there is unknown. On the first VM under heavy load, two alternating
pairs gave 10.7 and 10.0 ms by count, and 8.6 and 8.6 by time.

## Long work yields its CPU

That tail was about one scheduler tick, 4 ms. A trace of `sched_switch` and `sched_waking` showed the event loops and the client runnable behind
collection's jobs, RocksDB's flushes and compactions, and a loop that ran slice after slice. On the idle VM they queued there although most
CPUs were idle. Its kernel has the parameter `sched_vcpu_pack`, so other kernels may do that less often.

Two threads on one CPU show what helps. One spins, and the other loses this much at a time, in the median:

| the other thread | default attributes | it has a slice of 0.2 ms | both have | the spinner has nice 5 and a slice of 4 ms |
|---|---|---|---|---|
| Wakes from a sleep | 37 µs | 29 µs | 38 µs | 34 µs |
| Calls `sched_yield`, as a polling loop does | 4.0 ms | 4.0 ms | 4.0 ms | 4.0 ms |

The guess that a lower priority or a shorter slice would do was therefore wrong. Instead, long work calls `yield_cpu_periodically` between its steps.
On an idle 32-vCPU VM, with switches that were not kept, and one run per row:

| variant | heavy volume's writes/s | light volume's p50; p99; p99.9 in ms | its p99 alone |
|---|---|---|---|
| No yields, 8 s, traced | 7,590 | 0.51; 5.08; 7.11 | |
| No yields and no polling, 8 s | 7,584 | 0.62; 3.59; 7.11 | |
| Yields and no polling, 8 s | 7,578 | 0.51; 1.48; 3.79 | |
| Yields, 8 s, traced | 7,647 | 0.22; 0.65; 1.93 | |
| **Yields (chosen),** 15 s | 6,967 | 0.34; 1.16; 2.61 | 0.66 |
| The same | 7,017 | 0.29; 0.93; 2.61 | 0.68 |

Without yields, waits of more than 0.7 ms behind the nodes' other threads added up to at least 226 ms in 8 s; with them, to 10 ms. In the first
trace the light volume's fio also ran for milliseconds at a time, and delayed the mirror by 276 ms, so that row overstates the gain.

The parts were run separately only on four CPUs of a VM with a load average of 100, where other processes cause most of the tail. The p99 was 5.7 and
7.3 ms without yields, 6.6 with the loop's alone, 4.8 with the other threads' alone, 4.4 and 5.7 with both, and 6.5 with both but those threads
at a low priority, where they do not yield.

Without spare CPUs a yield would cost the caller a tick, so there is none. Ten minutes at a load average of 88 had no error, at 5,306 overwrites
per second, and a p99 of 13.2 ms against 6.2 alone. Threads of low priority do not yield, since the effect on a drain was not measured. RocksDB's
insertion of a checkpoint's batch and the deletion of a segment have no steps to yield between.
