# The pull window's signal

## The problem

The first [pull window](transfer-window.md) followed the latency of its own fragments. At 10 Gbit/s two hosts received at 0.95, and the
one with the largest volume at 0.45 to 0.7, so that volume ended alone. We had blamed the sources' links, and planned an order at the source.

That was wrong. A series for each link showed the sources at 0.5 to 0.7, and `ping` showed a median of 0.06 ms in front of the slow host.
The threads' statistics showed where a fragment waited: in 3.4 s, the bulk threads ran for 17 s and waited 29 s for a CPU, and the event
loops ran for 20 s and waited 9 s. The window took that for a queue.

## The design

| choice | alternative | why |
|---|---|---|
| UDP echoes with the kernel's arrival times | The source's TCP round trip; a timestamp in the reply | Both include the source's own queue, where no tenant waits |
| One-way delay, with the clocks' offset bounded by the round trip | The round trip | It would add the source's incoming queue, so two receivers would throttle each other |
| The window changes by the error times the rate | Counting late replies | It has one equilibrium, whatever the threads' latency |
| A node aims at a longer queue while it has less than its share of the rate | Dividing the host's window | The busiest node has the longest latency, so an equal window gave it less |
| A window in the kernel (`TCP_WINDOW_CLAMP`), or `SO_MAX_PACING_RATE` | | Not built. Autotuning overwrites the clamp, 48 connections would get 10 kB each, and the simulator has neither |

## The steps

Single runs of `bench/drain --kinds block --no-aged --data-size 8G` on a machine that other work shared. The ratio varied by 0.15 between
equal runs, so the rate of the largest volume's host says more.

| change | that host, beside the others | ratio |
|---|---|---|
| None | 0.45 to 0.7 | 1.48, 1.51, 1.55 |
| The probes and the linear rule | 0.7 to 0.8 | 1.48, 1.54 |
| `SCHED_BATCH` for the bulk threads; `SCHED_IDLE` | 0.8; 0.6 | 1.36; 1.68 |
| Fragments of 500 kB, full chunks for small volumes, pulls that follow the need, and no preference among sources | 0.4 to 0.6 | 1.62, 1.66 |
| A job's weight divided by its sources' latencies | 0.75 to 0.85 | 1.47, 1.35 |
| A reply target of 10 ms instead of 5; of 2 ms | 0.85; 0.63 | 1.33; 1.61 |
| All local processes in one session | 0.87 | 1.35, against 1.59 |

- **A full source serves its connections equally.** In the fourth row the leaving host's link was full, and a chunk of the largest volume took
  110 ms there. Its one connection had the same share as 47 light ones, so the light jobs must leave before a queue forms.
- **Small volumes had 16 chunks each,** for the sake of takeovers on slow links. That doubled the number of calls at 10 Gbit/s.
- **24 workers per source started at once,** and then none until the staged chunks were nearly used up. The depth now grows when a reply
  finds nothing waiting, and shrinks when it finds three chunks.
- **Nice values did nothing between nodes.** Each local daemon had its own session, and Linux shares the CPUs equally between sessions. With one
  session, the run-queue waits halved. This corrects the emulation; separate hosts never share CPUs.
- **The event loop blocked for up to 34 ms** on the worker pool's mutex, which a preempted thread of low priority held. The pool now has none.

## What went wrong

- **Jitter closed the window.** On 15 VMs with 200 Mbit/s links, a target of 1.0 ms gave a ratio of 1.33, and one of 0.65 ms gave 2.59, with an
  empty queue. The mean outbound delay is now subtracted, up to half the round trip. With 0.65 ms and a bound of a whole round trip the ratio was
  1.36, but the tenants' median rose from 10 to 15 ms.
- **A shorter target suits only the emulation.** A quarter of a fragment kept the ratio and lowered the median by 0.7 ms, because a token bucket
  hides 2 ms of queue. The simulator's links have no bucket, and fell to 0.8 to 0.89.
- **Probing less often on slow links,** every fourth target, saved datagrams and made the window oscillate: a queue of 96 ms at 35 Mbit/s.
- **A lottery by weight alone** let a source with a hundredth of the rate stall the window for 14 ms at a time, for 0.78 of the link. Such a source
  now gets one request at a time, outside the window.
- **A hot volume's handoff rolled back** in a third of the simulated runs, for a gap of 6.1 s instead of 3.5. The client took a poll's answer
  "detached" as a reason to resend its 2 MiB, and the destination's reply waited behind them. It now waits for "attached".
- **The benchmark sometimes timed a different population.** The orchestrator balanced the senders during the tenants' baseline, which showed as
  0.83 bytes sent per byte, or a destination limit above the drain's time. The benchmark now always waits for those moves.

## The fragment size and the reply target

`bench/drain --kinds block --no-aged --data-size 10G` on an idle 32-core machine, three runs each. In the runs marked *, the host withheld over
16 vCPU seconds.

| variant | ratio | moved volumes' p99 during the drain, ms |
|---|---|---|
| The former window, at 662b2d1 | 1.47, 1.29, 1.20 | 13, 8, 8 |
| Probes, with 480 kB fragments and a reply target of 7.9 ms | 1.39*, 1.37*, 1.22 | 19, 15, 11 |
| A reply target of 2.3 ms | 1.24, 1.21, 1.25 | 7, 5, 6 |
| A reply target of 3.9 ms, with a queue target of 0.1 ms | 1.18, 1.22, 1.19 | 7, 7, 8 |
| 290 kB fragments, a reply target of 3.3 ms and a quarter of the acceleration (kept) | 1.19, 1.19, 1.19 | 9, 8, 7 |

`SCHED_BATCH` made no difference there against the default policy, and was not kept.

## The kept design on new seeds

512128a, alternately with 8336441 and Ceph, on an idle 32-vCPU EPYC VM without AVX-512: `bench/drain --kinds block --data-size 10G --before 3s`.
[measurements-0.5.md](measurements-0.5.md#drain) has each row's options; those from 712 on have fresh data. "Balanced" is what the orchestrator
moved before the drain, over the rack's bytes. "Withheld" is the steal time of the whole run, in vCPU seconds. No run of `fhv` had a violation.

| run | seed | ratio | p99 before; during, ms: moved | unmoved | longest gap; detach p99, ms | CPU s per GiB | bytes per byte | balanced | withheld |
|---|---|---|---|---|---|---|---|---|---|
| Aged | 701 | 1.279 | 3.3; 7.9 | 3.4; 8.7 | 13.2; 7.3 | 5.9 | 1.001 | 0 | 7 |
| | 702 | 1.204 | 2.6; 8.2 | 2.5; 11.6 | 10.1; 7.3 | 6.1 | 1.002 | 0 | 1 |
| | 703 | 1.453 | 2.9; 9.9 | 2.9; 9.3 | 13.2; 9.3 | 6.5 | 1.003 | 0 | 68 |
| Aged, 8336441 | 701 | 2.546 | 3.2; 17.8 | 4.4; 19.2 | 24.7; 24.1 | 5.6 | 1.002 | 0 | 3 |
| | 702 | 2.338 | 3.6; 16.6 | 3.5; 16.4 | 28.9; 23.8 | 5.0 | 1.002 | 0 | 2 |
| | 703 | 2.484 | 2.7; 14.0 | 3.0; 16.2 | 35.8; 27.2 | 5.5 | 1.007 | 0 | 1 |
| Fresh | 701 | 1.269 | 2.9; 8.6 | 2.9; 8.3 | 11.7; 7.6 | 5.6 | 1.002 | 0 | 10 |
| | 702 | 1.194 | 2.7; 7.7 | 2.5; 8.6 | 10.9; 5.5 | 5.7 | 1.001 | 0 | 1 |
| | 703 | 1.261 | 2.7; 7.6 | 2.8; 8.4 | 11.5; 7.7 | 6.1 | 1.002 | 0.25 | 3 |
| Fresh, Ceph | | 2.59 | 3.1; 977 | | | 7.3 | | | 1 |
| | | 2.39 | 3.2; 983 | | | 6.7 | | | 2 |
| | | 2.38 | 2.9; 981 | | | 7.5 | | | 15 |
| Fresh, 25 Gbit/s | 701 | 2.800 | 2.5; 100.5 | 2.5; 8.5 | 14.6; 8.1 | 3.6 | 1.002 | 0.23 | 0 |
| | 702 | 2.859 | 2.6; 7.6 | 4.6; 8.1 | 21.2; 7.7 | 3.9 | 1.001 | 0 | 1 |
| | 703 | 2.956 | 2.8; 8.0 | 3.2; 8.8 | 15.1; 9.5 | 3.7 | 1.002 | 0 | 1 |
| Three kinds, aged, 8 GiB | 711 | 1.438 | 3.5; 30.2 | 3.3; 37.6 | 30.6; 9.3 | 6.3 | 1.000 | 0 | 1 |
| Five snapshots | 712 | 1.242 | 2.7; 7.3 | 3.0; 8.3 | 20.9; 7.0 | 6.1 | 1.013 | 0 | 2 |
| One disk per host | 715 | 1.320 | 2.5; 13.3 | 2.2; 15.2 | 21.5; 19.0 | 3.4 | 0.999 | 0.25 | 1 |
| 1 Gbit/s | 716 | 1.236 | 2.4; 16.8 | 3.0; 20.6 | 30.9; 11.3 | 8.2 | 1.004 | 0.09 | 0 |
| 35 Mbit/s | 717 | 1.467 | 164; 262 | 134; 285 | 82.3; 63.3 | 73.3 | 1.012 | 0.27 | 5 |

The 1.19 of the tuning runs held in one of three fresh runs. The 100.5 ms at 25 Gbit/s and the 30 ms with three kinds were not traced.
Ceph had the same huge pages and reserved memory, and was no faster than its earlier 2.17 and 2.39 without them. Not run at this commit:
200 probes, rack uplinks, local faults, single moves and 1,000 nodes.
