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
