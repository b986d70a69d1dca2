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

A node that is really dead delays its part of the drain by 10 s instead of 1.5 s. A destination in maintenance that holds part of a
copy delays it for as long as the maintenance may last. An outage of more than 10 s still costs a second copy.
