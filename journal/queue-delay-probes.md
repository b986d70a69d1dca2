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
