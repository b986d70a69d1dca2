# One order for all copying on a node

## Problem

Transfers were either repairs or moves. Every return counted as a repair, so it went ahead of drains even if its volume had two complete copies, and
[a merge that blocked I/O](../bugs/limits/failover_waits_behind_other_transfers.md) was one repair among hundreds.

## Options

| option | judgement |
|---|---|
| All returns last | Not built. While the backfill waits for a return, that return is the volume's repair |
| Pause a lower class completely | Not built. A pause discards the chunks beyond the cursor, and a drain that waits for such a volume's move would wait for other drains too |
| **Classes order the queue, and a running lower class keeps a sixteenth of the weight** | Chosen |
| The returning node polls the mirror for its class | Not built. Such polls [overloaded starved hosts](role-returns.md) |
| **The owner states in each subscription's reply whether its mirror is complete** | Chosen |

## Results

In the simulator, one node on a link of 500 kB/s receives 64 volumes of 256 KiB, and then a drain's move of the same size:

| the 64 transfers | the drain's move, before | after |
|---|---|---|
| Moves off nodes in service | 34 s | Under 5 s |
| Returns of redundant volumes | 30 s | Under 5 s |

## Limits

The classes apply at the receiver. A source serves its connections equally, and knows only whether a pull is a repair. Between the nodes of one host, a merge counts as any repair.
A move that makes room for a drain, or unloads a full node, leaves a node in service and is therefore in the lowest class.
