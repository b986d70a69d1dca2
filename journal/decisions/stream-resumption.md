# Resuming the replication stream

## Problem

In 0.4.0 any failed request to the mirror ended the generation. One closed connection cost a recovery ballot for every volume with a
request in flight, and congestion closes connections. `StreamResumption.ClosedConnectionsCostNoGeneration` closes them 500 times under
writes and reads, and now ends in generation 1.

## Why resending is safe

Ownership does not change, so the model did not. A generation has one owner in one boot, so a sequence denotes one mutation. The mirror
already skipped the mutations that it held, and syncs before it answers a duplicate too. A mirror that has restarted or sealed refuses,
and that still ends the generation. A repeated confirmation is later than the read that it covers (R8). The simulator resets connections
and delivers their requests after those of the next one, so its seeds cover this.

## Options

| option | result |
|---|---|
| Ask the mirror for its last sequence, and send the rest | Not built. It needs a new message and a round trip, and saves at most 16 MiB per volume |
| Resend the uncommitted tail | Chosen. It also works with a mirror of 0.4.0 |
| Resume without a limit | A mirror that fails every stream at once was not replaced in time (`MirrorThatRejectsEveryStreamIsReplaced`). Eight resumptions without an acknowledgement now end the generation |

## Mistakes

The first version kept one time of the last reply. Confirmed reads renewed it, so a stream behind a wrong MTU would have resumed for ever.
Each channel now has its own.

The limit of 30 s for a stalled stream ran on the wall clock. It now counts at most 0.4 s for each time that the owner's timer runs; see
[failure-detection.md](failure-detection.md#a-starved-fleet).

## The commit notice

An owner told its idle mirror of the last commit after 1 s. With one write per disk every 4 s, that was every second `replicate` call:
3,600 a second for 1,800 writes. After a write of up to 128 KiB, the owner now waits for twice the interval between its last two writes,
up to 10 s, so the next write carries the notice. A burst that ends is still announced after 1 s. Batching the notices per peer was not
built: among 120 nodes with 8,000 disks, an owner has 0.6 disks per mirror.
