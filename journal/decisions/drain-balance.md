# Balancing a drain's senders and receivers

Of what follows, the plan of the destinations remains. [drain-tail.md](drain-tail.md) replaced the rules of the redirects. [sender-bound.md](sender-bound.md) replaced the spread, and sources that
take the next chunk replaced the split between the two sources and the marks for slow ones.

Unless a figure says otherwise, it is from `bench/drain --nodes 40 --copies 320 --link-rate 20mbit --probe-count 3
--probe-interval 5ms` on tmpfs, on 8-core VMs, with a roofline of 20 s and 10 racks. Placement is random, so equal runs
differ by about 0.1, and by much more when a node is killed. The transfer code changed between the sections, so only
figures within one comparison belong together.

## Senders

**Problem.** Each byte leaves one of its two holders. The rack's own links can take over a ninth of the load, so the holder
limit exceeds the roofline once the surviving holders' bytes above the mean exceed a ninth of the total. With equal
fills and heavy-tailed sizes they were 24%, and the limit was 1.1 to 1.35 times the roofline.

| option | result |
|---|---|
| Choose the second copy by what each node shares with the other's rack | 24% above the mean becomes 8% (`placement_test.cpp`: 100 nodes, each volume filled before the next is placed). It cannot help volumes that grow later, and the benchmark's all do. Kept. |
| Place by declared size | Not built. Thin disks say little about their data, and trees and buckets declare nothing. |
| Even out all shares across racks | Not built. The benchmark writes only the volumes of one rack, since a whole fleet's data fits on no disk here. Any fleet-wide objective would see that rack as overfull and empty it, so it could not be measured. |
| `rebalance --spread`: even out the shares within each rack | Kept. At 100 nodes the holder limit fell from 1.14 to 0.91 times the roofline, for 1.5 GB copied beside 3.1 GB in the rack. |

A spread plans each pair of racks separately, so the rack's result is the same whether or not the other volumes hold data.
At 1e018f3 it changed the drain ratio from 1.91 and 2.15 to 1.72 and 1.58. It leaves the differences between pairs of
racks, which matter with small racks: with four nodes each, the limit afterwards was 0.91 to 1.16. It is not part of a plain
`rebalance`, because its first run copies about a quarter of all stored bytes.

Its first version had a side effect on the benchmark. The spread ran at 10 Gbit/s, the pacers entered the drain with that
estimate, and the moved volumes' p99 ratio was 18 and 31 instead of 1.6 and 2.6. An estimate now expires on an idle link.

## Where the time went

I expected 2 to 3 s of orchestration at the start and the end. The logs showed otherwise: all 320 seeds were accepted
0.12 to 0.3 s after the command started, and it exited 35 ms after the last handoff. The rest was the pacers' first second
and a tail of late receivers, so the reconciler's intervals stayed as they were.

## Receivers

**Problem.** The plan gives each host 1.01 to 1.02 times the mean, but a host that also holds a busy volume has a third less of
its link, and a failover puts a whole backfill on a host that the planner did not choose.

- **Holding back the small moves** until some link is free wastes nothing. I did not build it: the moves in progress would
  load the senders unevenly, and a drain would no longer finish by itself after its command is killed.
- **Redirecting** aborts a move to a late host and seeds it elsewhere. Kept, with a budget of 5% of the bytes. Only the
  process that started a move may abort it, so planners do not compete, and a new orchestrator copies nothing twice.

The first version had ratios of 4.3 and 5.8 against 1.7 and 1.6. It aborted about 90 of 320 moves within 10 s, and left one
host with 1.9 times the mean. Its rates were one-second samples of `transfer_bytes_received`, which grows by whole chunks, so
I suspect that healthy links looked slow. Forwarded writes of the probes, which gather on the last volumes, then starved that
host. The second version counts frames, waits for three samples, and needs a clear gain. It aborted 15 and 26 moves in two runs.

Six seeds at 6086d87, run alternately:

| a host is late when it exceeds the mean by | ratio: mean (range) | bytes sent per byte |
|---|---|---|
| no redirects | 1.63 (1.53 to 1.69) | 1.01 |
| 8% and 0.5 s (kept) | 1.54 (1.44 to 1.59) | 1.02 to 1.03 |
| 2% and 0.3 s | 1.56 (1.42 to 1.93) | 1.02 to 1.04 |

With redirects `destination_limit_seconds` is 1.1 to 1.2 times the roofline, since the quiet hosts receive more.

A host's observed rate is not used unless it is below 45% of the typical one, because a
destination that waits for a busy sender looks slow too, and no other destination would help.

The largest moves go to hosts without heavy tenant traffic. That follows from one run in which the largest volume set the
roofline and shared its destination with a probe (ratio 1.52). Its gain was not measured separately.

## Few transfers per node, or many

`kMaxRunningJobs` at ba36593, seeds 1 to 3:

| running moves per destination | ratio | link use in the steady state |
|---|---|---|
| 32 | 1.43, 1.54, 1.44 | 85 to 93% |
| 2 | 1.80, 1.64, 1.71 | 71 to 86% |

With two, a destination idles whenever both of its senders are busy. The moved volumes' p99 ratio was lower, 0.9 to 1.6
against 2.9 to 3.5, and that of the others was 1.6 to 1.7 against 1.8 to 2.2. The ratio decided it.

## A killed node

The ratio was 3.07 at 1e018f3. Duplicate drains and a new orchestrator alone gave 1.80, against 1.72 with no fault. Moves to the
dead node were replaced within 2 s. The tail was the volumes whose staying copy had died: the copy in the rack is then
the only source of both the move and the new mirror.

| cause | change |
|---|---|
| If the failover made the destination the mirror, the owner's move waited for the backfill: 16 s in one run | Both run at once |
| A backfill had no size, so its window was minimal and its source looked idle to other moves | The source reports the size |
| The only source sent 0.7 of the volume to the move and all of it to the mirror | The move pulls behind the mirror's cursor |
| A backfill was not counted as load on its host | It is, and that host's moves are redirected |

Letting the mirror serve its filled addresses did nothing by itself: the move kept its lead, and kept pulling from the source.
It now waits while the mirror makes progress. Twelve seeds with 5 racks and all three faults, run alternately:

| variant | ratio: mean (range) |
|---|---|
| 24d820f, which has the other three changes | 2.10 (1.66 to 3.40) |
| The move follows the backfill, and the largest moves go to quiet hosts (kept) | 1.74 (1.54 to 2.06) |
| Also, a large move may displace a host's small ones (f28975b, removed by the next commit) | 1.81 (1.67 to 2.17) |

At this link rate a drain with no fault takes about 1.5, and the worse runs had one of two causes. A failover put a large backfill
on a host that already had a large move, or the only source also served one or two probes, at a third of its link each.

A failover can also put the new mirror in the rack of the move's destination. The orchestrator separates the two copies after
its grace period, which costs a further copy of that volume, after the drain.

## A slow host

The ratio was 7.5 at 1e018f3, where the slow link had 2 Mbit/s. Each handoff from it rolled back up to seven times, because the
prepare timed out on the overloaded link. I planned to swap its owners with their mirrors first. Once the transfer suspended
the forwarding of busy volumes and had a new rate estimator, the ratio was 1.46 to 1.56, so I did not.

That was too few seeds. At 14a7986, seven gave 1.52 to 2.14, with a median of 1.63, and the moved volumes' p99 ratio was 9 to 121.
The slow link stayed full. Pulling nothing from a source that is five times slower than the other (39ce82c, removed by the next
commit) did not help: 1.51 to 1.82 in seven runs, with p99 ratios of 0.4 to 52. An eighth run took 6.3 times the roofline. Its
tenants alone overloaded the slow link, with a p99 of 25 s before the drain, and handoffs from it rolled back 20 times. Swapping
the owners first was tried later ([below](#the-slow-host-again)).

## A volume that is written faster than its share

With `--fault hot-volume`, every run finished and no tenant saw an error. The ratios are below. In the one run whose log I
read, the last volume to leave was a heavily written one.

## The variants at 14a7986

Seeds 72 to 75, one per VM. These links of 20 Mbit/s carry data at about 85% of their rate.

| variant | drain ratio | holder limit / roofline |
|---|---|---|
| `--no-spread` | 1.66, 1.77, 1.62, 1.63 | 1.17 to 1.36 |
| default | 1.60, 1.69, 1.51, 1.51 | 0.96 to 0.98 |
| `--shape largest-volume-bound --data-size 950M` | 1.41, 1.38, 1.38, 1.37 | 0.56 to 0.67 |
| `--fault hot-volume` | 2.06, 1.90, 1.98, 1.83 | 0.92 to 1.10 |
| `--fault slow-host` | 1.65, 1.63, 2.14, 1.61 | 0.99 to 1.26 |
| a killed node, a new orchestrator and duplicate drains | 2.30, 1.79, 2.26, 2.79 | 0.92 to 1.02 |

The last row is worse than with 5 racks. In the three slow runs one host received 1.4 to 1.6 times the mean.

# The second round

From here on, figures are from `bench/drain --nodes 30 --copies 240 --link-rate 35mbit --data-size 2280M --before 5s
--probe-count 2 --probe-interval 3ms` on tmpfs, on three 8-core VMs, with a new seed per run and without the read-back. The
roofline is 20 s. The pacer changed several times meanwhile, so again only one comparison's figures belong together.

"The model" is a scratch program that drives the real planners every 0.2 s over 100 fluid links, 20 seeds per figure. It gave
1.34 with no fault and 1.64 (at most 2.07) with a killed node, close to the real runs, in a fraction of a second per drain.

## Why some hosts received 1.7 times the mean

The guess was that the planner balances nodes instead of hosts. It does not: the first plan is per host. With
`--nodes 180 --nodes-per-link 6` on one VM, the busiest link received 1.29, 1.46, 1.90 and 2.00 times the mean, and 1.06 with
redirects switched off. The log of the redirects showed the chain. A host's six nodes share its link equally, so a large move
crawls until the small ones on both of its hosts are done. Its destination was measured at a quarter of the typical rate and
taken for a slow host. The move started again elsewhere, was as slow there, and displaced other moves.

A host with several nodes is now judged by its other moves: the threshold falls with its largest move's share. With
`--nodes 120 --racks 5 --nodes-per-link 6` the busiest link went from 1.24, 1.36 and 1.43 to 1.09, 1.14 and 1.14, and the ratio
from 1.52, 1.82 and 1.84 to 1.51, 1.57 and 1.52; the pacer changed between the two. The price is that a slow host with
several nodes keeps a large move unless it is ten times slower. In the model, a threshold of 70% instead of 45% suits hosts that
are really slow (1.61 against 1.80), and harms the misleading case more (2.79 against 2.31), so it stayed.

The rest of that ratio is the same crawl. Keeping the planner's split between the two sources (1.60, 1.59), or limiting the
rack's share to a half (1.53, 1.63), did not beat shifting it by backlog (1.52, 1.57, 1.52). The nodes of a host would have to share their weights.

## A killed node, again

| change, in the model | ratio: mean; maximum |
|---|---|
| Before | 1.64; 2.07 |
| A large move avoids hosts that have another large one, or a backfill | 1.62; 2.06 |
| Also, it may displace a host's small moves | 1.50; 2.10 |
| Also, the abort and the new seed are one action | 1.44; 1.72 |

The last row explains why displacement failed in the first round. A pass aborted the large move, and the next pass, which saw
the relieved host as the emptiest, seeded it on the same host.

Twelve real runs with `--racks 5 --copies 215 --data-size 2000M` and all three faults gave 1.40 to 1.75, and six exceeded 1.6.
I read four of those, and in each the last volume had a probe. In two, its only source sent both the probe's writes and the backfill.
In two, its move started again beside one that followed a backfill and could not be redirected; now it can. These runs
sent 1.07 to 1.12 bytes per byte, of which the dead node's share, a 24th of the data, is 0.04.

## The slow host, again

| option | ratio | longest handoff (ms) |
|---|---|---|
| Before | 1.51, 1.44, 1.39 | 210, 1,953, 229 |
| Swap every draining owner with its mirror first (b062ff2, removed by the next commit) | 1.44, 1.75, 1.43 | 2,206, 2,519, 1,394 |
| A later pacer | 2.71, 1.45, 1.75 | 20,290, 545, 7,873 |
| The same, pulling nothing from the slow host (by name, as a bound) | 1.82, 1.42, 1.58 | 329, 134, 157 |
| The planner detects it, with a still later pacer (kept) | 1.45, 1.39, 1.37 | 176, 257, 236 |

A swap crosses the slow link as often as the handoff that it was to protect, and all of them come at once. With no slow host it
left the ratio alone (1.41, 1.38, 1.41 against 1.44, 1.38, 1.36), and raised the p99 of the handoffs from 64 to 71 ms to 112 to 159.

The slow link adds a thousandth to the bandwidth of 100 nodes, and the sources' backlogs keep it full by design. Only the planner can
tell it from a link that six nodes share, so the planner marks it, 3 to 7 s into the drain. The first version let the shares decay
and the started chunks finish, which kept the link full for most of the drain. The first seconds were bad for another reason: the
slow link's pacer restarted from a 32nd of the rate of the benchmark's spread, several times its link. With `--no-spread` its tenants'
longest request took 0.75 s.

A probe on the slow host can still wait for over a second (0.3, 0.4 and 1.8 s in the last row's runs). A tenant's 256 KiB write occupies
that link for 0.6 s each way, and such requests took 0.7 to 7 s before the drain.

## The tail

The largest volumes ended last because weights in proportion to the remaining bytes never make up a deficit. The weight now also
grows with the cube of the part of the transfer that remains. Moves already started within 0.1 s of the command.

| option | runs | mean ratio | mean holder limit / roofline |
|---|---|---|---|
| Both changes of the next two rows (kept) | 9 | 1.32 | 1.00 |
| Without the cube | 9 | 1.36 | 1.02 |
| Without counting a host's largest move a tenth extra | 8 | 1.33 | 0.99 |
| Remaining bytes to the power 1.25, so that the largest lead | 3 | 1.38 | 1.02 |
| Shifting shares between the sources three times as fast | 6 | 1.31 | 0.97 |

The cube gains about 0.03. The extra tenth gains nothing measurable, here or with six nodes per link (1.46 against 1.47, three
runs each), and 0.01 in the model, one of whose tests fails without it. With the largest volume setting the roofline, three runs gave 1.22, 1.25 and 1.29.

The cube has a cost. The moved volumes' p99 ratio was 1.0 to 1.7 in the nine runs without it, and above 2.5 in four of the nine with it. In such
runs one rack node's estimate overshot to as much as twice its link at the start, and its own queue of 10 ms then counted as external delay
for about 12 s. I suspect that its low-weight flows report mostly delays that count as outdated. Twelve runs of each:

| a delay is outdated after | mean ratio | runs in which 7 or more requests to owners in the rack took over 250 ms |
|---|---|---|
| 20 ms | 1.35 | 3 |
| 200 ms | 1.32 | 0 |
| 20 ms, with the cube at the senders only | 1.35 | 1 |

With six nodes per link, 200 ms gained nothing (1.51 against 1.46, three runs each).

## Every volume's interruption

In those 36 runs the nodes' own times, from detach to attach for 240 volumes each, had medians of 17 to 27 ms, a p99 of 54 to 91 ms and a
maximum of 195 ms. The two probes' longest gaps were 65 to 348 ms, so most of what a writer sees is still not the handoff.

## Without a spread

Three runs had ratios of 1.46, 1.55 and 1.66, with holder limits of 1.13, 1.23 and 1.15. Headers and tenants add 0.12 to a sender's load, so
no order of a drain's moves reaches 1.3 from such a placement: every byte must leave one of its two holders, and a relay does not change that.

An orchestrator that spreads by itself would get the gain, and I did not build it. A first spread copies a quarter of all stored bytes,
which is 2.5 rack drains, to save a tenth of one. It would also undo the moves that operators make by hand.
