# Hung disks, partial partitions, stale inventories and slow name servers

Each of these left a drain running for good at 8336441. The times below are single runs of the tests in `tests/fault`, on a
32-core machine under other load, with set-up and read-back. At 8336441 they reached their timeouts of 60 or 90 s.

## A hung disk

A node with a frozen file system answers scans from memory, so planners kept choosing it. It also reported a seed as
ready before its first sync, so each rollback was followed by another handoff.

Teaching every planner a third state was considered. Instead the orchestrator's monitor counts a hung disk as silence, and
the existing rules abort its moves, replace it as a witness and fail its copies over. A destination now waits for its record
to be durable before it subscribes in a generation, which bounds the rollbacks at one without any timeout.

An idle witness has no sync that could stall. A periodic log write would keep the store from ever being idle, so a probe
writes 4 KiB to an unnamed file every 2.5 to 5 s. The drain tests end in 8 to 20 s.

## An owner that reaches its peers but no gateway

| option | result |
|---|---|
| Fail over after repeated reports | Not built. The displaced owner still reaches its peers, and takes its role back. |
| Swap the owner and the mirror | Not built. It is refused during a move or a backfill, and two gateways with opposite partitions would swap for ever. |
| Relay through the mirror or the witness | Chosen. Ownership does not change, and a wrong guess costs one hop. |

The relay checks the tenant's credential against its own record. The first attempt may still arrive later, as after any lost
connection, and its request id then refuses it.

A drain cannot verify a copy that it does not reach. If that copy is to leave anyway, the drain forces a failover. Otherwise it
stops with the cause, since an operator's own bad link must not start recopies.

## A destination that the owner cannot reach

The reconciler remembers, for a minute, each pair for which a seed or a witness change failed while both nodes ran, and
placement avoids it. Excluding the pair outright would let one timeout under congestion refuse a drain with a single
destination. A partition during a move shows only at the destination, which reports how long it has been cut off. That
destination cannot hear of the abort either, so a scan ignores its move once the owner has none.

## Stale inventories

Addresses in the configuration would be outdated after every change of address, and a client of an older version could not
decode them. A process therefore asks its peers for a name that its file lacks. They answer only from their own files, so a
removed node is forgotten; passing learned entries on would keep it alive for ever.

That was not enough: new volumes go to the emptiest nodes, so one can lie entirely on nodes that a stale file lacks, and no
record leads there. A gateway said that it did not exist. Each scan and search therefore also compares a digest of its node
names with three nodes. A scan uses a node found that way only if it answers, so that a dead node can still be removed.

## A slow name server

Every connection attempt and every echo resolved its host inside a timeout of a few seconds, on the workers that also serve
the disk. Names are now resolved once at the start and refreshed on their own threads. A new process still waits for one
lookup: a cache on disk would avoid that, and was not worth another file with its own staleness.

## Maintenance

The wait for a node in maintenance was 30 grace periods on the mirrors and unlimited in the orchestrator, which never
replaced it as a witness. Both are now 15, which covers an outage of ten minutes with the default grace period.
