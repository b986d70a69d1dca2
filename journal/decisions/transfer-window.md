# One pull window per host

## The problem

The [pacer](transfer-pacing.md) estimated each node's link rate and paced both ends, with about 80 constants tuned at 35 Mbit/s.
The nodes of a host paced separately, and at 10 Gbit/s it held the links at 0.62 and needed 0.5 s to get there.

## The design

The receiver requests fragments under a byte window, which follows the delay of the replies. The transfer code shrank from 1,728
lines to about 1,300.

| choice | alternative | why |
|---|---|---|
| A chunk is staged without a copy, and fetched in slices | One call per chunk | Not measured. A fetch includes no disk time, and a slow link needs replies of 10 kB, which as reads and merges would fragment the new copy. Version 0.2 uses the same calls |
| The nodes of a host poll each other every 100 ms | Shared memory | It needs no common path, and runs in the simulator |
| Flows share the window's time, by a lottery | Shares that the planner or a balancer sets | A busy source supplies less by itself |
| Only the sending end of a connection has a low priority | Both ends | Requests would wait behind their own host's outgoing data |

## Measurements

All are single runs with fresh block volumes, so differences below about 0.15 mean nothing. "TCP" is no window, with the hosts'
priority queues. Commits 3a119cd to 2179d49 select it with `W_FIXED=1e9`, and have a `W_*` variable for each constant.

| 15 VMs of 4 nodes, 200 Mbit/s, 3 ms round trips | ratio | p99 of moved volumes, before and during |
|---|---|---|
| The pacer (8336441) | 1.38 | 29, 85 ms |
| TCP | 1.57 | 30, 224 ms |
| The window | 1.62 | 27, 56 ms |
| The window, where a node retains 0.85 of its share (kept) | 1.24 | 25, 56 ms |
| The same with a target of one fragment, and twice the decrease | 1.77 | 35, 48 ms |

| 32 quiet cores, 10 GiB, before the deeper read-ahead | ratio | p99 of moved volumes |
|---|---|---|
| 10 Gbit/s: TCP | 1.79 | 3.5, 83 ms |
| The window (kept, with slightly smaller fragments) | 1.69 | 4.3, 12 ms |
| A target higher by 3 ns per byte of a fragment; by 8 ns | 3.40, the machine's first run, and 1.83 without the scale; 1.82 | 4.1, 17 ms; 5.1, 22 ms |
| 3 ns, and fragments of rate^0.63 | 1.85 | 5.3, 25 ms |
| 3 ns, 25 Gbit/s | 5.15 | 5.0, 114 ms |
| 3 ns, 1 Gbit/s, 10 hosts, 6 GiB | 1.45 | 4.5, 27 ms |

| a machine shared with other work | result |
|---|---|
| Uplinks at a third, 12 hosts of 1 Gbit/s: the window; TCP | 1.40; 1.27 times the uplinks' limit. p99 from 8 to 161 ms; from 61 to 1,684 ms |
| 100 nodes at 35 Mbit/s, a roofline of 10 s: the window | Ratio 1.61, links at 0.81, p99 from 151 to 232 ms, no failover. In another run the pacer had 1.50 and 0.87 |

## What went wrong

- **A window that was stable with a third of its replies on time** left 10 Gbit/s links at 0.4. A round trip has six wake-ups, and on
  a busy machine two thirds of them took over 1 ms with an empty queue. One in twelve is now enough, which costs a longer queue.
- **A new source's first reply set its base latency** while the queue stood. In the simulator that made a queue of 6 ms at 1 Gbit/s
  instead of 3. The base now excludes the delay of the other sources, and does not expire while replies are on time.
- **Nodes drifted from their shares** between two divisions: 0.54 to 0.61 instead of 0.75. The target now scales with the drift.
- **The largest volume ended alone.** Its two sources were busy, so its node alone closed its window: the third row above. At
  10 Gbit/s one host still received a quarter of its rate until the others had finished, with TCP too. We blamed four reads at a
  time from busy sources, and heavy flows now have up to 24. That did not remove the tail, whose cause is unknown.

## The final design

Single runs of b69b325 on 32 quiet cores, in tmpfs.

| case | result |
|---|---|
| 10 Gbit/s, 10 GiB | Ratio 1.63, p99 from 3.7 to 9.5 ms, 5.6 CPU s/GiB. The links' mean was 0.80 after 0.2 s, and 0.35, or one full link, for the last quarter. The machine's first run had 3.32 |
| 25 Gbit/s | Ratio 5.98. The mean was 0.39 for 2.5 s, and then mostly below 0.1 for 4 s |
| One move of 2 GiB, three times | 3,535, 2,891 and 3,398 MiB/s |

## Why the largest volume ends alone

Single runs of `bench/drain --kinds block --no-aged --data-size 10G`, on a machine that other work kept 55% to 100% busy, with a
log of each node's window and of each move's progress. The largest volume needs 0.8 of a link for the whole drain.

- **Pages that the hypervisor has not mapped.** The destination ran two write jobs, the disk scheduler's minimum beside tenants,
  at 280 MiB/s each, and 42% of its samples were in the kernel's `post_alloc_hook`. The benchmark's estimate of 0.4 s per GiB
  had measured pages that were just freed. It now frees written pages right before the drain, which took the ratio from 3.4 to 1.9
  at 10 Gbit/s and from 9.6 to 6.5 at 25. That is a correction of the measurement, and no gain of the product.
- **The sources' links are shared by window, not by need.** The destination's window was full, with no merge waiting: 1 MiB at
  3 ms, or 350 MiB/s, while the other two hosts received 1,000 MiB/s each. Its two sources' links were full with the other hosts'
  pulls, half of which came from the rack although their other copies were on idle links. Alone, it then ran at 1,100 MiB/s.

| change | the largest volume beside the others | ratio | tenants' median |
|---|---|---|---|
| None | 330 to 450 MiB/s | 1.83, 1.89 | 3.5 ms |
| A probe of normal priority excuses a late reply, by its round trip | 400 MiB/s | 1.73, 1.76 | 5.5 ms |
| The same by its one-way delay | 260 to 280 MiB/s, on a saturated machine | 2.18, 2.01 | 10 ms |
| A small move asks the leaving copy for an eighth (kept) | 430 MiB/s | 1.78 | 3.8 ms |
| That and the one-way probe | 500 MiB/s | 1.70 | 9 to 10 ms |

The probes were a wrong guess, and were not committed: every receiver's window then grows, so the queue at the source gets longer
and its shares stay the same. What is missing is an order at the source. It must serve first the fragments of the host that has
the most left to receive, and keep its own queue short enough for that order to matter.

On 32 quiet cores, the kept change and the benchmark's correction together took the aged ratio to 1.42, 1.52 and 1.57, and the
fresh one to 1.30, 1.40 and 1.49. They were not timed apart. The release before stayed at 2.6 and 2.0 to 2.3. These were the runs
without either, at f3ad3b1; the host withheld 1,240 vCPU seconds around the one that passed its limit of 110 s:

| data | system | drain ratio | tenant p99 before, ms | during, ms | detach p99, ms | CPU s per GiB |
|---|---|---|---|---|---|---|
| aged | 0.3.0 | 1.72, 1.56, timeout | 3.9, 3.8 | 11.7, 8.7 | 12.0, 9.8 | 5.7, 6.5 |
| aged | 0.2.0 | 2.52, 2.60, 2.86 | 4.1, 4.6, 4.6 | 14.6, 15.9, 15.8 | 25, 23, 27 | 6.2, 6.3, 5.7 |
| fresh | 0.3.0 | 1.59, 1.61, 1.71 | 4.1, 4.0, 5.0 | 11.0, 14.7, 11.9 | 9.9, 11.5, 11.0 | 5.4, 6.1, 4.0 |
| fresh | 0.2.0 | 2.22, 2.14, 2.57 | 3.4, 3.6, 3.9 | 16.3, 16.8, 15.3 | 25, 24, 24 | 5.9, 5.5, 5.3 |
| fresh | Ceph | 2.17, 2.39 | 3.4, 3.1 | 991, 979 | | 7.1, 6.9 |
| | target | 1.2, and half of Ceph's: missed | | 1.5 times: missed | 10: met in two | 2.5: missed |

At 25 Gbit/s that commit had 2.47 and 4.07. The first run counted only 0.83 bytes sent per byte, for an unknown reason.

## What followed

The diagnosis above was wrong: the window took the threads' delays for a queue. [queue-delay-probes.md](queue-delay-probes.md) has the
evidence and the signal that replaced the fragments' latency.
