# Shortening the interruption of a move

## Problem

The target is a longest gap of 10 ms at p99 for a continuous 4 KiB writer. It was 19 to 21 ms on idle links. In a drain at
50 Mbit/s the median was 112 to 252 ms, and some handoffs rolled back with "did not prepare".

## The timeline

A scratch build logged every frame, log write and step of all processes on one clock. Medians in ms, on an 8-vCPU VM:

| step | waits for | idle links, before | drain, 20 nodes: before | after |
|---|---|---|---|---|
| prepare | a round trip, a sync | 0.35 | 5.2 | 3.9 |
| release | a sync | 0.28 | 1.1 | 0.9 |
| fence | a round trip, a sync | 0.62 | 4.5 | 3.7 |
| announcement | half a round trip | 0.24 | 0.5 | 0.4 |
| activation | a round trip; before, also a sync | 0.46 | 7.9 | 3.7 |
| the client's poll returns | half a round trip | 0.12 | 0.3 | 0.4 |
| the resent write | two round trips, a sync | 0.53 | 7.8 | 6.3 |
| from the detach to that write's reply: median; maximum | | 2.9; 10.3 | 28; 317 | 24; 73 |

The drain's last row has 15 and 14 samples, and its second run also has a new pacer. On idle links the total fell to 2.0 ms.

The wrong guess was that the handoff causes the longest gap. It had no sleep, and took 2.9 ms of a median gap of 5 ms or more. In the
drain, 9 of 11 traced writers had their longest gap over half a second before their handoff. The write then waited for the
mirror, or for room in the stream to the destination.

## Changes

| change | effect |
|---|---|
| TCP resends after 20 ms instead of 200, and a SYN after 100 ms instead of 1 s | With the old pacer, two drains had median gaps of 73 and 113 ms against 346, and ratios of 1.83 against 3.12. These runs include the next two rows, which cannot explain a gap before the handoff. |
| The owner, the destination and each active client connect in advance | Up to three TLS handshakes leave the window. Not timed alone. |
| The activation after a move or swap does not wait for its sync | One sync of five. The votes already determine the generation, both copies hold the data, and the first write's sync covers the record. |
| Chunks of at most 512 KiB instead of 2 MiB | On idle links, serving a 2 MiB pull of small extents held the event loop for about 5 ms. Median gap 3.3 and 4.1 ms against 5.5 and 6.8; p99 10.1 and 9.5 against 15.2 and 12.8. With 256 KiB: 2.7 and 10.3. `bench/move` gave 579 to 736 MiB/s against 518 to 829. |
| The handoff waits up to 200 ms for a moment without unacknowledged forwards | No gain that the runs could separate from noise. |
| The prepare's limit starts when a client waits, and grows by three reply times | Rollbacks in S2 on 20 machines: 0, against 35 with the fixed limit and 4 before any of these changes. |

"Did not prepare" was a fixed 600 ms meeting a congested link: with a queue of 300 ms, one lost packet is enough. The rollback
then crossed the same link, so it lengthened the interruption, and most of those volumes had no client at all. With the shorter
TCP timeouts and the new pacer, `--shape largest-volume-bound` had no rollback even under the fixed limit (one run of each, 20 nodes).

Timed alternately with 8c7a3bb later, when the same VM was slower, the idle-link benchmark had medians of 7.2, 6.6 and 6.6 ms against
10.3, 11.3 and 10.7, and a p99 of 17, 13 and 12 ms against 29, 22 and 36. That includes the other changes to the store and the pacer.

## The longest gap in a drain

After those changes a writer's longest gap in a drain still had a median of about 110 ms. A scratch build wrote every frame,
sync, disk request and long pass of the event loop to a binary trace, and a script printed the events within each writer's
longest gap. All runs were on 8-vCPU VMs, with 35 Mbit/s links unless stated.

The suspects were lost packets, handshakes in the handoff, and the catch-up. The traces pointed to none of them. Of 10
traced writers on 30 nodes, six had theirs in the first 0.6 s of the drain (81 to 185 ms; the others, 23 to 68 ms). The planner
started all 80 moves and 40 witness changes of a node at once. Their handshakes and first reads made passes of 20 to 55 ms, and a
sync, which takes several passes, up to 110 ms. It was the same with 20 nodes and more than half of the CPUs idle.

| change | median of the longest gap: no drain; drain | kept |
|---|---|---|
| None (30 nodes; 20 nodes) | 62; 114 ms. 26; 50 ms | |
| A node's role changes start 10 ms apart, within 1 s in all (24 nodes, 6 samples) | 46; 53 ms | Yes |
| The same with 24 writers, two seeds, about 48 samples each | 43; 44 ms. 44; 58 ms | |
| Requests of 64 KiB or more on their own connection (9801f1b), same seeds | 35; 48 ms. 33; 48 ms | No: tenants' p99 in the drain was 194 to 239 ms against 191 to 222 |
| Scheduler slices of 0.3 ms; no polling (500 Mbit/s) | drain: 19; 23 ms, against 18 | No |

With that day's later pacer, seeds 3 and 4 of the 24-writer run had medians of 66 and 75 ms, against 51 and 39 ms with no drain. Over
all moves of a 50-node drain, the p90 of the time from detach to activation fell from 194 to 44 ms.

With `--shape largest-volume-bound`, one run on 100 nodes had raised tenants' p99 fourfold. Seven runs on 20 to 50 nodes gave 1.1 to 1.7,
so the cause is not established. Moved and unmoved volumes rose alike and the longest gap was 0.6 s, which suggests one stall of the
whole machine, such as this burst at the start or the shared disk's rate limit.

What remains is the link. A tenant's 256 KiB write takes 61 ms per hop, and a later write of that volume commits after it. The
handoff itself is 12 one-way trips through the pacer's standing queue, which delays a small frame by 1 to 2 ms at the median and 7 to
10 ms at p90. The gap across it has a median of 22 to 30 ms. At 250 and 500 Mbit/s that queue did not shrink in proportion (p90 2 to
6 ms), and the longest gap had a median of 15 to 27 ms. TCP multiplies it for larger requests: after 20 ms of silence it restarts
from ten packets, so a 64 KiB write took 25 to 40 ms per hop through a queue of 5 to 12 ms.

## The longest gap on idle links

The gap across the handoff had a p99 of 6 to 10 ms. Nearly all longer ones were a log write that waited at the shared disk, behind
4 to 8 MiB of the move's reads, 4 MiB of its writes, or the discard of a deleted segment (10 to 36 ms).

| change, each on top of the last | p99 of the longest gap, one figure per run | cost |
|---|---|---|
| None | 12.3, 9.4, 10.9, 15.7, 13.8, 15.7, 16.5 ms | |
| A source serves one pull at a time | 10.9, 11.6 ms; the maximum was still 38 ms | None in `bench/move`, but it would leave a disk with a long latency idle |
| Segments are freed in steps of 4 MiB, and 1 MiB of merged data is in flight | 10.5, 10.3 ms; maximum 12 ms | `bench/move`: 518 to 532 MiB/s against 602 to 651 |
| Two pulls of 256 KiB instead (one: 10.3, 8.0 ms) | 10.1, 9.3 ms | |
| The limit on merged data applies only while the log is in use | 8.9, 8.6, 7.0 ms, alternating with 15.5, 13.1, 10.7 for none | `bench/move`: 385 to 710 MiB/s against 468 to 637, on a disk whose own rate varied from 483 to 680 |

The limits on pulls and on merged data apply only for 100 ms after a tenant's request or a log write, so a node without tenants moves data as before.
With tenants, a source reads 512 KiB per latency of its disk, which limits it to 2 Gbit/s if that is 2 ms. Periods with no move had
a p99 of 7 to 9 ms on this disk.

## Not done

- **Overlapping the prepare with the owner's vote, or the vote with its sending.** Each saves a sync, and breaks R4 or R1.
- **Admitting writes before the mirror has answered the activation.** It saves one round trip of six, which is less than the
  noise in the longest gap. Reads would need to wait for it anyway.

At 50 Mbit/s a tenant's 256 KiB request occupies a link for 42 ms, so a writer that shares the link has such gaps with no move at
all. The 10 ms target is out of reach there for any handoff.
