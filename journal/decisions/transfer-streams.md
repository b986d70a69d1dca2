# Transfers as streams

## The problem

At 25 Gbit/s a drain of 0.4.0 took 2.3 to 4.2 times its roofline, by the machine. A profile showed that the cipher and the copies were a quarter of its
CPU time. The rest was handoffs and messages: each fragment of 300 kB passed through the event loops of both nodes, with six wake-ups,
and each chunk of 1 MiB through two more worker threads. A stand-alone program with one thread at each end needed 0.72 s per GiB for one stream on a Zen 5.
A prototype inside the node, with blocking threads, a fixed window and no comparison, reached a ratio of 1.35 to 1.51 there.

## The design

The event loops exchange a chunk's descriptors. Its bytes travel in records, each of which one background thread handles at each end.
The alternatives in this table were judged from the code.

| choice | alternative | why |
|---|---|---|
| Coroutines on threads with a transport of their own | The prototype's blocking thread per stream | The simulator runs the same coroutines on its one scheduler. Timeouts, backoff, TLS and credentials are those of every other call |
| A credit is an ordinary `fetch_fragment`, which the source answers on the connection's thread | A second port with its own cipher | No further port or key, and the same code serves version 0.4 and keys |
| Each receiving thread has its own window, and treats the others as sibling nodes | One window behind a mutex, or in shared memory | No thread wakes another. A killed node would keep its credits |
| A streamed chunk pins no segment | Pins until the last record | An aged chunk touches most segments, so slow receivers would stop garbage collection. A reclaimed frame fails like a damaged one, and the chunk is pulled again, staged |
| On a disk, a job loads the frames and another writes them, without touching the bytes | Disk requests per record | The window would take the disk's latency for a queue, and the disk scheduler would not see the requests |
| A streamed write that meets `ENOSPC` fails | Retries with the reserve file | The reserve would grow to twice the bytes in flight on every node. The staged pull that follows has those retries |
| Descriptors use a channel of their own | The bulk channel | That costs two more wake-ups at each end, and the data channel would make the loops poll |

The staged path remains for keys, tiny extents, damage and version 0.4. [write-checksums.md](write-checksums.md) has the comparison.

## Each change

Single runs of `bench/drain --kinds block --no-aged --data-size 10G --before 2s --link-rate 25gbit --seed 701`, without the wait for balancing, on an otherwise idle
32-vCPU Zen 3 VM. Temporary switches selected the variants. Runs of one binary vary by 10%, and those with over 5 stolen seconds are omitted. CPU is all of the nodes',
tenants' requests included. *Slack* relaxes the window's reply target by up to 16 ms while the probes meet no burst.

| variant | ratio | CPU s per GiB | of that, the transfers' threads | p99 of moved volumes, ms |
|---|---|---|---|---|
| Before | 3.59 | 9.2 | 4.7 | 10 |
| Streams and stored checksums | 2.74, 2.62 | 6.6, 6.5 | 3.3, 3.3 | 13, 132 |
| Also slack, the base of the following rows | 2.52 | 6.5 | 3.5 | 49 |
| Staged payloads instead of streamed ones | 2.39 | 6.4 | 3.8 | 459 |
| The source reads again instead of using its checksums | 2.37 | 6.2 | 3.5 | 210 |
| Three times the queue target | 2.35 | 6.1 | 3.4 | 207 |
| No polling | 2.18, 2.37 | 5.7, 6.0 | 3.3, 3.3 | 220, 295 |
| Chunks of 4 MiB, and equal weights for both sources | 2.16 | 5.7 | 3.1 | 45 |
| Fragments of twice the size | 2.24 | 5.7 | 3.1 | 22 |
| The transfers' threads at nice 0 | 2.13 | 5.7 | 3.2 | 321 |
| `SCHED_IDLE` for them, short slices for the loops, and 4 MiB | 2.99 | 6.6 | 3.0 | **6.6** |
| The same without polling, with larger fragments and equal weights | 2.66 | 6.1 | 2.8 | **6.8** |
| `SCHED_IDLE` and short slices without slack | 4.87 | 9.2 | 3.5 | 59 |

Most of the gain remains in the fourth and fifth rows: fragments bypass both event loops, chunks are twice as large, and a comparison hashes in one job without a staged
buffer. Fusing the passes by itself saves about 0.4 s per GiB, and no time that this benchmark resolves.

- **Slack is on only without busy tenants.** It gains a tenth of the time, but multiplies the tenants' median latency by two to three: the reply target is what makes transfers yield
  scarce CPUs. Without tenants it raised one volume's rate from about 24 to 39 Gbit/s. Commit 476f4b83 has it for every load.
- **`SCHED_IDLE` lost**, although it alone gave a good p99. Eight CPUs stayed idle while the threads queued, a saturated host would give a repair 0.3% of a CPU, and an
  unprivileged thread cannot leave that class. It was two lines behind a switch, and was not committed.
- **Chunks stay at 2 MiB.** From a disk, a source holds every waiting chunk in memory, and refuses pulls beyond 512 MiB. That limit at first counted payload, although aged frames take up to a third more, and scattered extents of 512 bytes 16 times as much. It now counts the frames.
- A loop does not poll for 10 ms after a chunk's message, and a host's nodes divide eight receiving threads by their shares. Neither was timed by itself. Before the second,
  the largest volume ended alone for the last 0.5 s; that tail is now 0.2 s or less.

## Wrong guesses

- A drain of 3 GiB on a machine with a load average of 75 took 36 s, and admission was suspected. But large moves skip it, and 0.4.0 took 28 s. The window had closed, since replies waited for CPUs.
  With busy tenants it still does, down to a quarter of their bytes.
- A raised nice value did not protect a measurement on a shared machine: with autogroups, each daemon's session has its own weight. For the same reason the transfers' nice value
  counts for less in the benchmark than under one cgroup.

## What is missed

[measurements-0.5.md](measurements-0.5.md#drain) has the results. The profile of the transfers' threads at 25 Gbit/s on the Zen 3, in CPU s per GiB:

| | source | receiver | read-back |
|---|---|---|---|
| AES-GCM, from OpenSSL 3.0, which does not use this CPU's VAES | 0.39 | 0.51 | |
| The kernel's copies, and zeroing tmpfs pages | 0.31 | 0.39 | 0.11 |
| Copies in user space | 0.19 | 0.14 | 0.03 |
| XXH3 | 0.11 | 0.14 | 0.07 |
| TCP, the emulated links, wake-ups, and a flat rest | 0.77 | 0.86 | 0.08 |

The profiler adds about a fifth. The 800 moves and their chunks cost the loops 1.1 s per GiB more.

| target | floor on that machine |
|---|---|
| Ratio 1.3 at 25 Gbit/s | That is 1.54 s. The tenants use 8.6 cores without polling, which leaves 36 CPU s, or 3.6 s per GiB with a perfect scheduler. The moves need 4.6, which gives 1.7. The kernel kept only 25 of 32 CPUs busy, which gives 2.4 |
| 3 s per GiB; 1.3 s for one volume | The first four rows above are 2.4 by themselves. On a shared Sapphire Rapids VM, which has the faster cipher, single runs without tenants needed 2.5 and 3.9 |
| 50 Gbit/s | Eight threads at 1.5 s per GiB receive 46 Gbit/s |
| A third of 0.4.0's p99 | Only `SCHED_IDLE` moved it. The values above 100 ms occur with 0.4.0 too, and are [single tenants' bursts](drain-tenant-tail.md) |
| Half the calls of a move | Not tried. A drain of 800 copies and 400 witnesses made 10,900 `exchange`, 6,500 lease, 2,900 `keep_position` and 15,000 other calls besides those of its chunks |
| Ratio 1.5 at peak load | The links are 95% full throughout, and each finished move adds its tenant's writes to them, which the roofline ignores. [Another order](drain-at-peak-load.md) came later. With 40 equally busy disks on 100 Mbit/s links, in tmpfs, a drain took 112 s for a roofline of 54 s, with a p99 of 50 ms against 18 |

Ceph 18.2.7 took 49 s with its default scheduler, mClock, in three runs, and 7.1 s with `osd_op_queue = wpq`. The first working version, be85e26, cannot start the
benchmark's hosts of several nodes, and was [compared later](drain-tenant-tail.md#the-first-working-version).
