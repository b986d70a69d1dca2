# The event loop polls before it sleeps

## Problem

A 4 KiB call between two threads over loopback took 120 to 140 µs, and the top of the profile was the wake-up itself
(`_raw_spin_unlock_irqrestore` 13%, `finish_task_switch` 11%). In one run the same call took 26 µs without any change;
probably both threads shared a CPU. A replicated write wakes a thread at least six times.

The loop is edge-triggered epoll for sockets and io_uring for the disk. Sockets on io_uring were not built: a coroutine is
cancelled by destroying its frame, which is safe only while the kernel holds none of its buffers.

## Measurements

`bench/io`, 1.5 s jobs on 256 MiB, an idle 32-vCPU VM, three alternating runs each. Operations per second:

| variant | read, depth 1 | read, depth 32 | write, depth 1 | write, depth 32 |
|---|---|---|---|---|
| no polling | 3,473, 2,862, 2,704 | 24,840, 23,472, 20,002 | 1,708, 1,712, 1,574 | 17,298, 15,281, 17,532 |
| poll 150 µs | 4,478, 3,740, 3,878 | 25,728, 19,031, 25,999 | 1,620, 1,383, 1,734 | 17,009, 14,447, 17,993 |
| poll 500 µs | 4,635, 4,978, 5,519 | 48,480, 46,525, 46,290 | 2,408, 1,949, 2,354 | 29,937, 21,989, 32,135 |
| 500 µs with `sched_yield` (chosen) | 5,530, 4,334, 5,045 | 54,113, 41,091, 44,189 | 2,339, 1,912, 2,150 | 29,063, 27,559, 24,226 |
| 500 µs with `IORING_SETUP_COOP_TASKRUN` | 5,468, 3,456, 4,869 | 60,336, 47,133, 44,310 | 2,699, 2,114, 2,049 | 32,321, 17,281, 22,178 |

- 150 µs is shorter than a durable write, so the policy never enables it for writes. 1,000 µs gained nothing at depth 1
  (2,057, 2,029, 2,207 against 2,207, 1,943, 2,313) and about 7% at depth 32, within the noise, with a worse depth-1 p99.
- Yielding leaves the rates within the noise, and cut the p99.9 of depth-1 reads from 1,516, 1,237, 1,319 µs to 545, 848,
  823 µs.
- `COOP_TASKRUN` should save an interrupt per completion. No gain was visible, so it is not used.

## What it costs

CPU per million depth-32 writes rises from 48–52 s to 89–113 s. On four volumes, polling gives 78,473, 77,214, 79,866
writes/s at 86–95 s per million, against 58,508, 61,169, 60,493 at 51–53 s. The CPU target and the latency targets
therefore conflict. Polling is the default because it spends only CPUs that nothing else wants; `FHV_POLLING=off` is the
other side.

Forced on at a load average of 55 to 88, polling was a loss: depth-1 reads fell from 1,980 (643–2,813) to 1,138 (818–1,138)
per second, and depth-32 writes from 6,230 (4,740–9,921) to 3,919 (2,755–5,467). The policy therefore reads the current
number of runnable threads from `/proc/loadavg`, at most every 10 ms and only while events are frequent.

## Polling only where it pays

The guess above, that polling spends only CPUs that nothing else wants, ignored that the CPU per write is a target too.
Three rules followed. Each figure is from alternating runs with only that rule switched.

**Only clients' messages count.** A transfer's fragments and timers made short waits, so both ends of every move polled. The
policy now sums the waits between two frames outside the bulk channel. On an idle 8-vCPU VM (with the non-temporal stores of
[block-io-path.md](block-io-path.md), which cannot affect the senders):

| measure | before | after |
|---|---|---|
| `bench/move --data-size 1G`, six moves: MiB/s | 506 to 628 | 517 to 592 |
| CPU s per GiB at each sender; at the destination | 1.15 to 1.42; 1.40 to 1.61 | 0.59 to 0.80; 1.04 to 1.13 |
| Cores of the nodes in a drain of 10 nodes at 100 Mbit/s | 2.76, 2.63, 2.33 | 2.45, 2.24, 2.19 |
| Its ratio | 1.42, 1.62, 1.65 | 1.30, 1.63, 1.42 |

**Hysteresis.** Summing the waits made more of them exceed 500 µs, and polling kept stopping. Once it has started, the limit
is now 1 ms. On an idle 32-vCPU VM:

| measure | 500 µs | 1 ms once started |
|---|---|---|
| Depth-1 writes/s | 2,138, 2,251, 2,139 | 2,386, 2,355, 2,425 |
| Their p99 in µs | 889, 897, 823 | 684, 684, 717 |
| 1 MiB writes/s | 815, 962, 702 | 926, 996, 973 |

**No polling under deep queues.** At first, a node stopped for 10 ms when a volume had 24 unapplied writes and another
volume was active, and an NBD gateway when it had more than 64 requests in progress. Four volumes at depth 32:

| VM | polling: writes/s; CPU s per million | suspended |
|---|---|---|
| 32 vCPUs | 63,286, 66,077, 64,126; 93, 91, 92 | 54,606, 61,099, 56,479; 53, 49, 50 |
| 8 vCPUs, medians of five | 42,387; 92 | 41,185; 79 |

That trades 12% of the writes for 45% of the CPU. One volume at depth 32 still polls, since it loses a quarter to a half of
its writes otherwise. A rule on the requests' latency was rejected without a trial: without polling, one volume's latency
(1.6 ms) is that of four volumes with it, so the rule would never start again.

That first rule also stopped polling for a depth-1 writer beside one hot volume. On 32 vCPUs it got 899, 671 and 645 writes/s
against 1,083, 904 and 871 at e3471d8. The rule now needs two deep queues. Whether that restores the rate is not shown: it was
not timed alternately on 32 vCPUs, and on 8 the three versions were equal within the noise (e3471d8: 690, 725, 786, 590; first
rule: 738, 811, 266, 632; two queues: 836, 694, 349, 634). With the new rule, four volumes took 51,491 to 57,434 writes/s,
against 63,137 to 66,371 before; the VM and the data size differed too, so the rule's share of that is unknown.
