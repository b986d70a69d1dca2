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

## Not done

- **Overlapping the prepare with the owner's vote, or the vote with its sending.** Each saves a sync, and breaks R4 or R1.
- **Admitting writes before the mirror has answered the activation.** It saves one round trip of six, which is less than the
  noise in the longest gap. Reads would need to wait for it anyway.

At 50 Mbit/s a tenant's 256 KiB request occupies a link for 42 ms, so a writer that shares the link has such gaps with no move at
all. The 10 ms target is out of reach there for any handoff.
