# One window and one measure of progress per peer

## Problem

All mutations from one node to another share a connection, but each volume and each seed stream had its own limit in bytes and its own timeout. On a full link, the timeouts measured the other volumes' queue,
and each of them sent more: [a move never ended](../bugs/limits/move_over_busy_link_never_ends.md), [it stalled other volumes](../bugs/limits/broken_seed_streams_stall_other_volumes.md), and
[a busy mirror counted as failed](../bugs/limits/busy_mirror_ends_generation_and_fails_writes.md). `bench/scenario s2` had missed that, since its transfers yield and its tenants wrote little.

## Options

| option | judgement |
|---|---|
| Longer timeouts | Not built. The queue grows with them, and a frozen destination would stall writers for as long |
| A window at the point of sending | Not built for mirrors. The writes would be logged, so a detach and a recovery would wait for all of them |
| **A window at the owner's admission, sized by the delivery time** | Chosen. Seed streams use it when they send, because a broken one can drop what is queued |
| A stream's timeout follows the recent reply times | Not built alone. After one freeze of 30 s, the next would stall writers for a minute |
| The socket's acknowledged bytes as progress | Not built. A lossy link has none for seconds, and the simulator has no sockets. It would show progress within one request, for which the timeout now grows with the size instead |
| **The timeout follows the recent silences, but only while echoes arrive** | Chosen. A frozen destination fails the second condition, and a wrong MTU the first |
| **A probe on the same connection separates the link from the disk** | Chosen. Its reply shows that all earlier requests have arrived. Nodes of 0.5 answer it, so no message changed |

## Wrong guesses

| first version | result | change |
|---|---|---|
| An initial window of 4 MiB | The bystander of a move still waited 23 s, since the window shrinks only with the first reply | 512 KiB, to which an unused window returns after 5 s: 3.1 s |
| The window grows with every prompt reply | It reached its maximum while the link was fast and idle. In the simulator, probes then waited 20 s, and the mirror was failed over | At most twice the bytes that were in transit |
| Self-clocked fair queueing | A write of 4 KiB waited for a whole round of 24 writes of 1 MiB | The virtual time advances by a share of each admitted request: 0.35 s |
| A stream's backlog limit falls only with slow replies | Eight streams queued megabytes behind the window, and their handoffs took 17 to 41 s | Waiting for a slow link counts as congestion: 1.7 to 5.8 s |
| The transfers keep their fifth of a full link | They got 2%, and 4 MiB took 150 s | The tenants' bytes are averaged: 36 s |
| Every silence that ended shows a full link | After a pause of 12 s, [a loss of TCP stalled a writer for 23 s](../bugs/fleet/earlier_pause_of_destination_stalls_writer.md) | A silence without echoes is omitted, and any other adds at most 1 s |

## Results

All runs were on one VM with 32 cores and a load average of 40 to 60 from other work.

`bench/scenario s2 --busy-disks-per-node 1` has 100 nodes on links of 2 Mbit/s, each of which owns a disk with a writer of 256 KiB that never pauses. 800 moves run at once. Every 3 s, the drain command and one of two orchestrators are killed, and 8 moves collide with the others.

| run | drain | sent per moved byte | failovers; errors; violations | the busy disks' median and longest write |
|---|---|---|---|---|
| Before the fix | Not ended after 300 s. It stayed at 14 moves for over 2 minutes | | | |
| Before the last three changes above | 146 s, with 30 killed commands and orchestrators | 1.09 | 0; 0; 0 | 4.0 s; 18.7 s |
| With them and the [transfer classes](transfer-classes.md), seed 2 | 83 s, with 15; 758 moves were listed at once | 1.10 | 0; 0; 0 | 4.3 s; 26.4 s |

With 8 nodes on 5 Mbit/s and two such disks each, the drain took 18 s. The code before the fix still had 4 of 12 moves in progress at the timeout of 240 s.

Writes per second on three local nodes with a tmpfs, in alternating runs of 3 s. The load hides any difference:

| volumes, size, depth | before | after |
|---|---|---|
| 1, 4 KiB, 1 | 7,889; 4,334; 3,396 | 6,352; 2,694; 4,164 |
| 1, 4 KiB, 32 | 17,212; 32,046; 22,957 | 31,647; 16,217; 27,569 |
| 1, 1 MiB, 16 | 177; 284; 428 | 354; 264; 461 |
| 8, 1 MiB, 4 | 518; 620; 795 | 670; 512; 1,046 |

## Costs and limits

- Each batch of mutations has one more coroutine. A burst after 5 s of light traffic starts with 512 KiB, which doubles with each commit.
- A seed stream that has waited 0.25 s sends eight echo requests a second for 10 s.
- A link that suddenly has silences of several seconds breaks its seed streams until the measure has caught up, by 1 s per delivery.
- Each owner may always send one request. A link on which one of those gets under 64 KiB/s for over 30 s can still end a generation.
