# Bounding the work that a fault causes

## Problem

120 nodes on 20 links of 20 Mbit/s serve 8,000 disks, each with a write every 4 s. One rack is drained, and 4 s later another freezes for
30 s. Everything shares nine CPUs of a machine with other load. Only 0.4.0 was a release build; the others were compiled with `-O1`.

The guess was that the links fill up. A timeline refuted it: the median latency reached 2 s before the rack froze, with the links at 55 to 80%
and hardly a dropped packet. The CPUs were saturated, 41% of the time in the network's soft interrupts. So the number of messages matters,
and the start of 2,763 moves was enough to cause the collapse.

## Messages that a fault multiplied

| in 0.4.0 | now |
|---|---|
| Each client's report sent a probe of 9 KiB each way at once: 15 MB/s, a third of the links | After 3 s, at most four a second per node, and not if replication has resumed. The first two rules left 2.7 MB/s during the failovers |
| Every second `replicate` call was a commit notice | [None](stream-resumption.md#the-commit-notice): 1,793 calls a second instead of 3,631 |
| Each volume retried its announcement and its commit report to a dead peer | One probe per peer every 5 s |
| A recorder that took 0.2 s was joined by 2, 4 and 8 more, and a reply after 2 s was discarded | The first retry is after up to 0.5 s, and a reply counts for 10 s |
| One silent candidate delayed the choice of a spare by 0.5 s | By 20 ms |

## The queue

| option | result |
|---|---|
| A fixed number of operations per node | Not built. Even one at a time is 108 in this fleet |
| A rate that starts low and doubles | Not built. It would add a second or two to every drain on fast links |
| A window that becomes a duty cycle below 1 | Chosen. The pause is a multiple of the last operation's duration, so it needs no link rate |
| Queue verbs at the owner | Not built. Their callers would time out and retry. The destination queues the handoff instead |

A node cannot see that a hundred others converge on one rack's links, so the orchestrator paces the start of a drain's moves.

A returning node has no tenants, and the first version therefore paced all its returns. On slow links that delayed idle volumes' returns, and
`DrainOutages` sent 1.11 to 1.18 bytes per byte against its limit of 1.1. Returns are now paced only if a volume was written in the
node's absence, or the node has tenants: 1.065.

## Results

No run had a tenant's error. Each row is one run.

| build | longest request to the frozen rack's volumes | unrelated p99 before; during, ms | p99 of all volumes in the return, ms | unrelated generations | drain |
|---|---|---|---|---|---|
| 0.4.0 | 47 s | 10; 6,987 | 8,779 | 1 | 532 of 2,763 volumes in 64 s |
| The first version of the nodes' changes, and batched polls | 51 s | 45; 5,886 | 5,946 | 0 | 3,565 of 3,574 in 114 s |
| Also leases per connection, and paced starts of moves | 7.5 s | 10; 685 | 60 | 0 | 89 s |
| Also the later changes of padded probes, recorders, spares and ticks | 5.1 s | 10; 423 | 39 | 0 | 71 s |
| The same | 7.4 s | 10; 1,038 | 59 | 0 | 73 s |
| The same at 17 Mbit/s | 6.0 s | 13; 868 | 66 | 0 | 99 s |
| The third row with 60 nodes and 1,200 disks, 12 s of outage, and spare CPUs | 2.3 s | 6; 21 | | 0 | 22 s |

The nodes' changes alone do not stop the collapse. The queue's gain by itself was not measured on real processes; `FaultWork` shows its order
and its bound on the virtual clock.

## What remains

The limits of 3 s and of twice the p99 are missed. Every disk is written within 4 s, so 1,600 failovers have a waiting client in that time,
and none can be queued. They saturate the CPUs for those 4 s. Each takes two ballot phases, the keepers, two recorders and about three new
connections. One recorder, chosen among the nodes that are connected already, is the next thing to try. After that burst, the drain holds the
unrelated p99 at about 40 ms, and the returns at 20 to 25 ms.

The queue admits a handoff only when its data has been copied. Backfills are paced as transfers, and are not queued here.

## On an idle machine

The same scenario at `8842bed3`, on a 32-vCPU VM whose host withheld about 2 vCPUs. Two idle fleets ran beside the first two rows. Each row is one run. None had an error, a wrong disk or an unrelated generation.

| fleet | longest request | unrelated p99 before; outage; return, ms | the outage's worst and median 2 s, p99 in ms | busy cores: before; peak | drain |
|---|---|---|---|---|---|
| 120 nodes, 20 Mbit/s | 2.29 s | 9.4; 24.7; 27.8 | 33; 24 | 5; 12 | 79 s |
| 120 nodes, 17 Mbit/s | 2.99 s | 12.5; 73.5; 37.4 | 212; 47 | 5; 12 | 79 s |
| 600 nodes, 40,000 disks, no link limit | 2.43 s | 3.7; 56; 12.7 | 121; 7 | 12; 27 | 50 s |

The floor of the longest request is 2.2 s. The p99 misses its target for two reasons.

- **The links.** The drain alone had a p99 of 73 and 92 ms in its first 2 s, and of 24 and 28 ms in the next, before any fault. A host receives 8 Mbit/s from its tenants, so one moved disk of 64 KiB takes
  the rest of a link of 17 Mbit/s for 58 ms. The target leaves 12 ms. The failovers then raise the mean host to 15 Mbit/s for a second, when the writes that have waited arrive with the ballots.
- **The CPUs.** With 600 nodes, 4,600 failovers take up to 27 of 32 cores, and the p99 is over 45 ms for 8 s. It is 5 to 19 ms in the rest of the outage.

A p99 over 30 s is decided by its worst 0.3 s, so the burst would have to stay below twice the usual latency throughout. Spreading it over the 0.7 s that remain of the 3 s was not tried: at 17 Mbit/s nothing remains.
[failover-calls.md](failover-calls.md) has the calls that were removed from it.
