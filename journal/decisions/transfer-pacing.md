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
  run had none, but 70 occurred later on separate machines at 5 Mbit/s. See [failure-detection.md](failure-detection.md).
- **A regression that only the full benchmark showed.** Timed alternately with the baseline, c5fb496 had ratios of 3.10,
  2.90 and 2.01 against 2.09, 2.25 and 2.20. A queue at another node counted as this link's, and each further measurement of
  it lowered the rate and doubled the hold. One busy period now counts once (b8a504d). The collapse that was seen on a VM
  short of CPU fits this cause, but that run was not repeated.
- **The shared disk, not the links, limits 100 nodes at 100 Mbit/s.** It took about 900 MB/s for a few seconds and then
  stalled for seconds: ratios of 2.6 to 5.7, with up to 257 false failovers. Bounding each node's outstanding merges left a
  ratio of 2.79 with none. On tmpfs the ratio was 1.84, with 24 of 32 cores busy.

## The second estimator

After those steps the ratio was 1.8 to 2.1, and we blamed the placement: the busiest sender needed 1.2 to 1.35 times the
roofline. That was half of it ([placement](drain-balance.md)). A trace of the estimates showed the other half. On links that
carry 5.7 MB/s, they spent most of a drain between 10 and 16 MB/s, and the rest at 5.0 to 5.5. The rate grew whenever one
15 ms interval looked busy, and nothing brought it back, because the small request windows kept the queue short. With
such a rate the pause for a tenant's burst was too short, and the backlogs that choose between two sources were wrong.
That is why shifting load between sources had shown no gain. The unit test had one smooth flow, and could not show this.

The replacement (3ca35bd) has one rule for each of two values. The capacity is a rate that the link has delivered, so it
cannot grow without evidence. The sending rate is the capacity times a gain that falls with the delay. Eight in ten
estimates of incoming links now lie between 0.8 and 1.05 of the link rate; those of outgoing links vary more. The price is a short standing queue, where the first design aimed at none.

The same commit suspends the live stream of a busy volume. One destination had received 59 s of its link for a 20 s
share, nearly all of it forwarded overwrites of five volumes. The two changes were not measured apart.

Single runs on 8-core VMs, 30 nodes, 50 Mbit/s, a roofline of 20 s. Three of the six VMs lost CPU time to their hosts and
used their links 5 to 15 points less, which we noticed late. Differences below 0.1 therefore mean nothing.

| step | ratio | tenant p99 ratio |
|---|---|---|
| The first estimator, three seeds, 10 racks | 1.98, 3.33, 1.80 | 1.3 to 1.8 |
| The second estimator and the suspension, same seeds | 1.72, 1.56, 1.53 | 0.9 to 1.6 |
| With `rebalance --spread` beforehand | 1.36 to 1.54 | 1.2 to 1.9, once 2.7 |
| With receivers balanced online, and the steps below | 1.31 to 1.48 | 1.2 to 1.6 |
| One slow host: before; a source that loses its share gives up its chunk | 2.68; 1.57 | |

| option, 5 racks | ratio | p99 of all tenants, from about 96 ms | kept |
|---|---|---|---|
| BBR; CUBIC; Reno | 1.37; 1.33; 1.38 | about 145; 133; 140 ms | CUBIC. With no drain, a 4 KiB writer's longest gap fell from about 40 ms to 15 |
| Target delay 3 ms; 1.7 ms; 0.5 ms (CUBIC) | 1.33; 1.43; 1.47 | 133; 133; 122 ms | 1.7 ms. Links were 92, 93 and 84% busy; the 1.43 was a late destination |
| Releases up to 0.8 ms early or late, to share wake-ups | 1.33 | 144 ms | No: it saved no CPU |
| 8; 16 spare requests per receiver (10 racks) | 1.31 to 1.48; 1.29 and 1.34 | about 142; 138 ms | 8, after the repeated runs below |
| Weights of remaining bytes to the power 1; 1.5; 2 (10 racks) | 1.29 and 1.34; 1.35 and 1.43; 1.54 | | 1. The largest volumes still ended last, and the small ones piled up with them |
| Charging a burst 1.3; 1.1 times its length | 1.32; 1.31 | 143; 146 ms | 1.3 |

Those single runs misled us into 16 requests and 11 KB fragments, with which 100 nodes at 35 Mbit/s lost packets: tenants' p99
rose 1.6 to 2.3 times. Five or six runs of each option, rotated over the VMs (30 nodes, 35 Mbit/s, p99 about 130 ms before):

| option | ratio | p99 of all tenants |
|---|---|---|
| 16 requests, 11.4 KB fragments | 1.43 (1.39 to 1.50) | 206 ms (183 to 223) |
| 8 requests, 8.5 KB fragments (kept) | 1.43 (1.35 to 1.52) | 179 ms (168 to 187) |
| The same with a target delay of 3.6 ms and a longer pause for bursts | 1.41 (1.35 to 1.52) | 201 ms (186 to 219) |

| other rates | result |
|---|---|
| 250 Mbit/s: a fixed target of 1.5 ms; a target in bytes, with 0.4 ms fragments | Ratio 1.29; 1.27. Tenant p99 from about 20 ms to 39; 30 |
| 10 Mbit/s: fragments of 8 ms; 4 ms | Ratio 1.67; 1.52 |
| 10 Mbit/s: pausing for at most 100 ms; for one whole 256 KiB request | Tenant p99 from about 500 ms to 893; 611. The ratio rose to 1.75, with one late volume |
| Unthrottled: restarting an idle link from 200 kB/s; from 1/32 of its last capacity | 410 to 576; 408 to 667 MiB/s, against 539 to 869 for the first estimator, which never restarted |

- An idle link must restart. The benchmark rebalances at 10 Gbit/s, and an estimate kept from then raised tenants' p99 by 18
  to 31 times. A cold start costs 0.3 s.
- Changing one field's type in the fragment request, and an owner that ignored the suspension, each stopped moves between
  two releases. The rolling-upgrade test found both.
- With 100 nodes on one disk at 50 Mbit/s, the disk's rate limit set in for 7 s of the drain, and tenants' p99 rose to
  635 and 792 ms. A fixed 1 MiB of writes per node was 250 ms of that disk's queue. `MergeWindow` limits them by latency. In the
  next such run the limit lasted for 18 s, and the p99 was 214 ms.
- A profile is flat: four wake-ups per fragment, with cold caches. Fragments of 14 KB instead of 8 took 16.6 cores
  instead of 19.5.

## Separate machines

All of the tuning above was on one machine at a time, which was a mistake. With 600 nodes on 100 one-core VMs, the drain took
114 s, against about 73 s with the first estimator. [external-delay.md](external-delay.md) has the causes and the changes.

## The floor

On a 1,500-byte MTU, headers, acknowledgements and requests take 8% of a link, and the benchmark's tenants and probes
another 7%. Full links therefore give a ratio of 1.17. The start costs 0.02. The rest is the tail: the largest volumes fill
most of a link each, so one that falls behind finishes alone.

## Bytes sent twice

S2 on shared links sent 1.11 to 1.16 bytes per byte, and `bench/fleet` 1.11 to 1.12. A log of every discarded fetch, in the S2 of 120
nodes, accounted for it. Its volumes have 0.8 MB, and a chunk had 256 KiB whatever the volume's size.

| MB, of 126 moved | chunks of 256 KiB | at most 1/16 of the volume, and at least 32 KiB |
|---|---|---|
| Discarded when the other source took the chunk over | 12.5 | 2.1 |
| Discarded when a source lost its share | 3.8 | 0.8 |
| Discarded by a cancelled or failed pull | 1.2 | 1.0 |
| Catch-up of live writes | 0.5 | 0.3 |
| Bytes sent per byte; drain time | 1.164; 71 s | 1.053; 58 s |

A takeover cannot continue the other source's pull, because two copies may encode the same range differently.
