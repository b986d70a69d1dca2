# Brief outages during a drain

## Problem

On 15 machines, 22 s of outages made a drain 36 s longer, with 1.36 bytes sent per byte. The target is at most the outages longer, and 1.1.

`drain_timing_test.cpp` reproduces it on a virtual clock: 15 hosts, 40 moves of 2 MiB, and four hosts frozen for 5.5 s each, the last of them in the
rack. In one variant the volumes are idle. In the other every volume with a copy on the frozen host fails over, as one with I/O does.

## Causes

The drain reacted to a silence of 1.5 s as if the node were dead. It aborted the moves to it, failed its idle volumes over, and then replaced it as their
witness. That ended the displacement, so the substitute mirror copied the whole volume, although the node was back seconds later.

With a rate limit instead of link rates (44 s without outages):

| variant | idle: extra time; bytes per byte | with failovers |
|---|---|---|
| Before | 7.6 s; 1.40 | 10.3 s; 2.06 |
| Wait 10 s before a failover, an abort or the replacement of a displaced witness | 2.3 s; 1.00 | 2.6 s; 1.08 |
| Also, a handoff keeps a witness that was displaced after its move was planned | 2.3 s; 1.00 | 2.7 s; 1.00 |

If the silent node is the one being drained, its move now replaces the substitute mirror, so no backfill starts at all.

That looked finished, and was not: a rate limit hides which host sends. With link rates (58 s without outages):

| variant | idle | with failovers |
|---|---|---|
| The above | 5.4 s; 1.07 | 38 s; 1.25 |
| Also, a returning node takes its role back during the drain's move | not run | 8.5 s; 1.11 |
| Also, a move that has copied nothing waits 10 s too (kept) | 2.8 s; 1.06 | 7.1 s; 1.11 |
| The same with volumes of 12 MiB, on links six times as fast | not run | 3.5 s; 1.03 |

A volume has one move at a time, so the returning node had waited for the drain's. The rack's copy was the only source until then, and
the substitute began its backfill after a minute. I considered aborting the drain's move and planning it again. Refusing its subscriptions for a
moment is less: its destination keeps copying, and continues in the next generation as it does after any failover.

What remains is the chunks in flight at each generation change, which are sixteenths of a small volume and at most 1 MiB of a large one.

## Cost

A host that is really dead delays its part of the drain by 10 s instead of 1.5 s. A destination in maintenance that holds part of a
copy delays it for as long as the maintenance may last. An outage of more than 10 s still costs a second copy. For a silent host, [that wait is now 5 s](host-loss-timeline.md).

## Crashed processes

`bench/drain --kinds block --fault kill-node --data-size 4G` took 17.5 s, of which copying was under 3. There were two waits.

- 5 s, the benchmark's grace period, for the node. A refused connection proves that the process has stopped, and says nothing about its return,
  so the best wait is what giving up would cost. It is now three times the node's data divided by the fleet's best measured rate, up to 10 s. The
  factor pays for the bytes: a drain that is long enough for 10 s to be a small part of it still waits out a restart.
- 10 s for three volumes. Their failover made the witness a mirror on the host of the move's destination. The owner refused the next subscription,
  which ended the move on the destination, and kept the move itself until its watch asked. It now aborts it with the refusal.

The drain then took 3.5 s, and sent 1.13 bytes per byte instead of 1.09 (one run each, on a loaded machine). On the virtual clock, where only the first
applies, a drain of 1.2 s took 12.7 s before and 3.1 s after. The probes' interval of 1 s is most of the rest.

## The bytes that are sent twice

Counters in the transfer, for the variant with failovers, in MiB beside 80 that must move:

| variant | taken over | cancelled in flight | beyond the cursor | failed | bytes per byte |
|---|---|---|---|---|---|
| Chunks of a sixteenth of the volume | 4.0 | 3.5 | 3.3 | 1.0 | 1.143 |
| A stalled source's chunk is taken over before any new one | 4.0 | 3.5 | 3.3 | 1.0 | 1.143 |
| Chunks of at most 0.2 s of the link, and at least 32 KiB | 0.3 | 0.9 | 1.9 | 0.3 | 1.069 |
| The same with 0.1 s | 0.3 | 0.8 | 1.7 | 0.3 | 1.066 |

The guess was that a chunk on a frozen source holds the cursor back. That rule never applied. All four losses follow the size of a chunk, whose lower
bound was 0.6 s of these links.

## A host is several crashed nodes

The virtual clock had frozen one node per host. On 15 VMs of 4 nodes at 200 Mbit/s, a host that lost power refused connections at once, and the
wait followed each node's incoming bytes alone. The orchestrator aborted 134 moves, within 2 s of each of two power losses of 5.5 s.

One wait covers every crashed node, so it now follows their total, copies and incoming moves together. Single runs, with 22 s of outages:

| wait | extra time | bytes per byte | moves that the orchestrator aborted as unreachable |
|---|---|---|---|
| Per node, seed 1704 | 18.1 s | 1.30 | 134 |
| Total, seed 1704 | 11.5 s | 1.19 | 67, about 5 s into the first power loss |
| Total, seed 1705 | 11.4 s | 1.102 | 0 |

The formula still gives about as long as those outages lasted, so the target of 1.1 is missed. The short drain of `crashed_node_test.cpp` now takes
4.2 s with a crash, against 1.1 s without.
