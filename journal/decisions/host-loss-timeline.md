# Where the seconds of a host's loss go

## Problem

`host-loss` missed its target in one of four runs, and `drain-host-loss` in two of three. The benchmark gave only totals. It now records when each volume finishes each phase,
the last volumes' histories, and each link's use per half second. All runs have ten hosts in five racks, 200 Mbit/s links, 300 volumes and 4 GiB, unless a row says otherwise.

## One host dies

| seconds after the freeze | what happens | limit |
|---|---|---|
| 0 to 2.6, or to 4 as the scans show it | The partners' verdicts. All failovers end within 0.3 s | The timeouts of a verdict |
| to about 3.8 | The new mirrors wait 1 s, and probe the host | A brief outage is to cost no bytes |
| to 6 (half), 8 to 11 (90%) | Most links send or receive at 80 to 90% | The roofline is 3 to 5 s |
| to 11 to 14 | One sender, at 90% or more, with a few large volumes | It holds the only copies |

So the time is about 5 s plus the busiest sender's bytes. That sender had up to 2.4 rooflines, which the 10 s of the target hide only while the data is small. In one loaded run it sent for twice as long as its
bytes needed, most likely for the sender balancer's moves, which pull from both copies.

| option | verdict |
|---|---|
| Start the backfills 1 s sooner | Not built. The gain is constant, and the miss grows with the data |
| A source serves repairs first | Not built. Its link's queue is in the kernel, and a pause of other pulls would idle it when the repair's receiver is the limit |
| **The balancer aborts its moves that share a host with a repair** | Chosen |
| **A bound on the bytes that two hosts share** | Chosen, at 1.4 rooflines. It is a further term of the [sender balance](sender-bound.md)'s excess, so the two bounds cannot undo each other |

[witness-balance.md](witness-balance.md) rejected that bound for its cost, without measuring it. In a planned fleet of 30 hosts and 3,000 volumes it moves 6.7% of the bytes, and lowers the worst sender from 2.48 to 1.45 rooflines
of the fullest host. The rack bound alone moved nothing there. A bound of 1.25 moved copies in an even fleet of four hosts. It follows the fuller host of a pair, so a host with little data can still exceed its own roofline.

On an idle VM, old and new at the same time, with six clusters at once, seeds 341 to 343. Both wait for the balancer before the fault, which the earlier runs did not. Each cell has the time, the target and the busiest sender, in seconds.

| data | before | after |
|---|---|---|
| 4 GiB | 14.1, 17.0, 9.4; 12.8, 16.5, 7.4; 12.1, 16.0, 7.4 | 13.8, 17.9, 8.5; 10.9, 15.2, 6.6; 12.4, 15.2, 7.1 |
| 8 GiB, 600 volumes | **29.6**, 24.5, 23.3; **26.0**, 22.2, 19.1; 21.5, 23.1, 15.9 | 19.7, 22.2, 14.5; 25.1, 27.4, 17.7; 19.0, 20.3, 13.5 |

At 4 GiB the two do not differ, so the earlier misses there came from failing the host 3 s after the fill. The balancer moved 3 to 7% of the bytes instead of 1 to 5%. The two changes were not measured apart.

## A host dies during a drain

The fault comes about 3 s into the drain. The first timeline took 31.4 s, for a roofline of 9.4 s, or 16.9 s with the repair's bytes.

| finding | change | result, in single loaded runs |
|---|---|---|
| The last 5 s were one volume. Its failover had put the mirror into the rack of its move's destination, so it was moved again afterwards | The planner aborts such a move, and chooses another rack | With the next: 22.6 and 24.7 s |
| The plan counted only the backfills of the drain's own volumes, a third of all | It counts every backfill | |
| Receivers idled between 6 and 13 s after the fault. The moves to the dead host waited for a probe's 2.5 s and a further 10 s | A silent host gets 5 s, which ends when the backfills begin | No idle link before the last 3 s: 24.0 and 24.0 s, for larger rooflines |

On the idle VM, as above; the target is 1.17 rooflines on the links that tenants leave, plus 10 s:

| | drain; target; roofline with the repair, s |
|---|---|
| Before | 27.9; 22.9; 17.5 and 26.3; 24.3; 17.5 and 25.0; 20.9; 14.6 |
| After | 23.9; 20.4; 15.1 and 23.3; 21.6; 16.6 and 24.2; 23.8; 16.9 |

## The final runs

Commit ef5fdb04, which has the faster drains of the same time, with seeds 351 to 353. Six clusters ran at once, and the hypervisor withheld 33, 101 and 76 vCPU seconds. [performance.md](../../docs/performance.md) has the times.

| run | finding |
|---|---|
| A drain without a fault | Ratios of 1.18, 1.16 and 1.19 on the links that tenants leave. Before those changes, loaded runs had 1.4 to 1.5 |
| With the lost host | 1.35, 1.28 and 1.35 times the roofline with the repair. The run that missed had 6.6 s of repair bytes, and the others 4.1 and 4.6 |
| 8 GiB | The run that missed had a sender with 2.2 rooflines, and the others 1.5. Probably its partner was a fuller host, whose bound applied |
| Tenants on about 40% of the links | 20 to 26 s, for a sender's 8 s. In a loaded run the links stayed at 60 to 80%, so the repair got about a quarter of each |

## What stands in the way

- **In a drain,** the repair's bytes go first, since those volumes have one copy, and the drain ends with the repair. Those bytes grow with the host, and the 10 s do not. Only a drain that overtakes the repair could avoid that, which was not built.
- **For a host with less data than its partners,** the pair's bound is too wide. One from the emptier host would move copies off the partners of every new or drained host.
- **At peak load,** a repair's pull window yields to tenants' queues as a move's does. A longer queue target for repairs was not tried; the unrelated p99 already doubles.
