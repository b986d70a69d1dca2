# Pacing transfers

## The problem

The first transfer code (`baseline.md`) kept up to 4 MiB requested per node. That filled the links' 25 ms queues, so tenants
lost packets: their p99 rose 4.5 to 23 times, against a limit of 1.5. Its ratio was 2.09 to 2.25.

## Steps

These were single runs or pairs on 8-core VMs with 12 nodes, 100 Mbit/s links and a roofline of 12.6 s. Placement is random,
so the ratio varies by about 0.15 between equal runs, and small differences mean nothing.

| step | ratio | tenant p99 ratio |
|---|---|---|
| Fragments of 1 ms, paced at both ends, three outstanding per worker | 1.41 | 2.0 to 2.6 |
| Fragments of 2 ms | 1.29 | 2.5 to 3.4 |
| One window per flow, in proportion to its remaining bytes | 1.35 to 1.58 | 1.4 to 3.3 |
| The receiver tells its sources to pause during a tenant's burst | 1.41 to 1.58 | 1.3 to 2.1 |
| Reno instead of BBR, and a 20 ms minimum retransmission timeout | no difference | no difference; not kept |

Shifting load between a move's two sources by their backlogs showed no gain over the planner's fixed shares at this size. It
is kept for a slow host, but that case still has a ratio of 3.18.

## The trade-offs

Commit 6d5ef9e has the switches for the first two, and the next commit removes them. They were measured on top of b8a504d.

| option | result |
|---|---|
| Pull from the source only; from both copies (30 nodes, roofline 3.7 s, one run each) | 74.1 s; 8.0 s |
| Two transfers per node instead of 32 (100 nodes) | No figure: the run hit its 150 s limit on a contended host, where the default takes 111 to 129 s in all |
| Fixed limits (`baseline`); pacing by delay (100 nodes, three seeds) | Ratio 2.09, 2.25, 2.20; 2.14, 1.94, 1.76. Moved p99 ratio 19.6, 23.4, 13.6; 1.44, 6.6, 1.18 |

The last pair was not timed alternately, and the ranges of its ratios overlap. The clear gain is in tenant latency. It costs
CPU: 17 to 19 busy cores against 11 to 12.

## What went wrong

- **The first estimator measured over 15 ms.** On a busy machine its estimates of an 11.7 MB/s link ranged from 7 to 35.
- **A brake that prevented measurement.** It slowed down as soon as a queue grew, so the queue vanished before it was
  measured, and the rate stayed too high. A unit test on a simulated link showed a standing queue of 4.4 ms.
- **Tenant bursts were counted when they were reported**, not while they crossed the link, and the rate grew to three times
  the capacity.
- **An initial rate of 2 MB/s** flooded 2 Mbit/s links. Starting at 100 kB/s then cost each drain 2 s, so the first steps
  are larger now. The slow start still left 19 false failovers in scenario S2. With probes over all three connections one
  run had none, but 70 occurred later on separate machines at 5 Mbit/s. This is open.
- **A regression that only the full benchmark showed.** Timed alternately with the baseline, c5fb496 had ratios of 3.10,
  2.90 and 2.01 against 2.09, 2.25 and 2.20. A queue at another node counted as this link's, and each further measurement of
  it lowered the rate and doubled the hold. One busy period now counts once (b8a504d). The collapse that was seen on a VM
  short of CPU fits this cause, but that run was not repeated.
- **The shared disk, not the links, limits 100 nodes at 100 Mbit/s.** It took about 900 MB/s for a few seconds and then
  stalled for seconds: ratios of 2.6 to 5.7, with up to 257 false failovers. Bounding each node's outstanding merges left a
  ratio of 2.79 with none. On tmpfs the ratio was 1.84, with 24 of 32 cores busy.

## Why 1.3 is not reached

Each byte must leave one of the two nodes that hold it. Volumes are placed before they are written and their sizes are
heavy-tailed, so the busiest sender needs 1.2 to 1.35 times the roofline at the full link rate. Headers, acknowledgements and
5% of headroom make that about 1.4 to 1.55. Going lower needs placement or rebalancing that evens out the bytes that each
node shares with each rack. That is not built.
