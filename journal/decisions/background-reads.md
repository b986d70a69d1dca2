# Backups yield to tenants

## Problem

Puts beside a full backup from the same owner fell by half or more. The exporter keeps 32 MiB requested, and the owner reads, encrypts and sends each MiB
on the event loop on which the puts wait. The [window for hot volumes](fair-share.md) bounds the reads in progress, but a read from memory ends at once.

## Options

Only the last was built.

| option | verdict |
|---|---|
| A smaller window in the exporter | It slows a distant standby, and an idle source, and four transfers do not share it |
| The exporter pauses by its measured round trips | It cannot tell a distant owner from a busy one, and does not know whether any tenant is there |
| A limit on the volume | It also limits that volume's tenant |
| The request says that it is in the background, and the node paces those while it has tenants | Chosen. One queue per node serves all runners, and an idle node is as fast as before |

A node has tenants for 100 ms after a request of one, as its owner or its mirror. It then runs one background read at a time, and pauses for ten times that
read's cost. The cost of data is estimated as 1 ms per MiB, since the encryption and the sending follow the request's end; the owner's loop took 0.64 to 0.93.
A listing is timed. It was first charged by its size too, which was half of its cost, and nothing for a scan that finds no change. The share never falls to zero, so a backup always ends.

- The first version also queued the reads of a detached volume. The simulator reported that they were not refused at once (P5).
- A read can wait for its volume's limit for seconds. It holds the turn for at most 10 ms.
- The pace is about 0.8 Gbit/s, which does not protect tenants on a slower link.
- Imports are not paced. A standby's mirror cannot tell an import's mutations from a tenant's, so the shards of one import would slow each other.

## Results

`bench/standby tenant --nodes 3` at 7bf24c78, on an idle 32-vCPU VM that ran both clusters. Each control follows its backup, and is as long.

| backup | its time | puts a second beside it | control | p99 beside it; control |
|---|---|---|---|---|
| 600 objects of 1 MiB | 6.4, 6.7, 6.5 s | 13,812; 9,158; 8,583 | 14,134; 13,435; 12,584 | 3.0, 2.1, 4.0; 2.6, 2.5, 2.9 ms |
| 200,000 of 100 bytes | 3.5, 3.8, 3.2 s | 12,009; 11,527; 12,280 | 13,577; 13,457; 14,589 | 4.6, 3.9, 3.2; 2.4, 3.0, 3.2 ms |

A share of a tenth predicts a loss of 10%. The two losses of 32% are unexplained: the first has a lower p99 than its control, so long reads are not its cause.
The previous code ran only at a load average of 83 to 88, where the puts kept 35, 97, 46 and 64%, against 124, 60, 114 and 99% alternately. Beside a tenant, the backup takes five times as long as it did.
