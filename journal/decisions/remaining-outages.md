# Waits that remain, and why

Version 0.5.0 admitted these waits. None loses data. Unless a row gives a result, its options were judged by reading, and not built.

| wait | why it remains |
|---|---|
| A failover waits for its witness | Two of three members are the majority. Replacing a slow witness in advance needs a generation per volume of that host, and the slow host would then delay those |
| A failover waits for three keepers and a recorder | Each prevents a fork ([keepers](old-disks.md), R21). No single one is needed: see below |
| A volume with a copy on a host that stays down after a power loss | The other two cannot exclude that they were reverted, so [only an operator decides](missing-host.md) |
| A killed mount blocks its files for 30 s | A silent mount can still have dirty pages. A shorter timeout [loses those](file-capabilities.md) sooner |
| Callers of a killed mount, with its cleanup process killed too | No process is left that could abort the kernel's connection |
| A drain waits for unrelated dead nodes while a volume has a lost sector and a trimmed history | Any of them may hold that sector. Overwriting it, or retiring them, ends the wait |
| An orphaned shard whose members were all drained and erased | A lone witness [once deleted one from an outdated generation](erasure-decision.md). It holds no tenant's data |
| A host that keeps too little CPU time for its connections | [Three limits and a gate](saturated-hosts.md#a-host-that-never-recovered) end the loop on one machine. Nothing makes such a host serve its own gateways |
| Requests wait up to 9 s at the return of a rack with 20 nodes on each host | [Four changes](restart-order.md) did not end it: a client's connection is in one queue with thousands of others |
| A log file on a hung disk | A regular file cannot be polled. A writer thread loses a crash's last lines, and waiting for it costs two context switches per line, most of all on a saturated host. The packaged units log to a socket |
| An open waits 78 s among 4,000 nodes if three holders of hints have lost power | They are spread over the racks, so that takes three faults. Silent holders are mostly overloaded, and [earlier sweeps took the fleet down](full-size-run.md) |

## A slow recorder or keeper

On 100 hosts, five volumes [waited 17 s](time-table-0.5.md) after a rack's loss, and a third host recorded their generation 14 s late. An owner asks for that record only after its merge, and merges then
[queued behind returns](../bugs/limits/failover_waits_behind_other_transfers.md). That is the probable cause; those runs were not traced.

`SlowOutsider.DelaysNoFailover` excludes the other one. A rack of 30 simulated hosts loses power, and just before the verdicts other hosts begin to need 7 s per message. The longest write to a volume without a member on them:

| slow hosts | 0 | 1 | 3 |
|---|---|---|---|
| Seconds | 2.17 | 2.35 | 2.55 |

A slow keeper and a slow recorder cost 0.2 s each. If the owner waits 10 s for its first recorder instead, the test fails with 12.4 s.
