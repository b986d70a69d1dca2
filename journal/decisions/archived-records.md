# Records that only refute old disks

**Problem.** A node kept the record of every volume of which it was ever a member, in memory and in every scan. With
10,000 deleted volumes on three nodes, a node took 53 MiB instead of 20 and a scan 0.22 s instead of 0.01. Extrapolated to
600 nodes and 3,000 moves a day, a scan grew by 8 s per year.

| option | verdict |
|---|---|
| Delete a record after some time | An older disk then revives the volume, and no guarantee may depend on a clock. |
| Delete it once every former member has confirmed the deletion | A confirmation does not survive that member's next old disk. |
| Omit tombstones from scans, and keep them in memory | Fixes the scans only. |
| Keep them on disk only, and load one when a request names it | Chosen. No protocol rule changes, since every lookup still finds the record. |

The store also kept each value in a map, which is removed. What remains in memory is one set entry with the hash of the
name. An index of names on disk would remove that too, but it needs new keys, which version 0.1.0 would take for records.

## Pointers

Handlers keep a `Volume` pointer across suspensions. A long delay before the eviction would do in practice, but a frozen
process fires all its timers at once. Each handler therefore holds a reference to the current period, and a tombstone is
evicted only if nobody has looked it up since a period of which no handler is left.

## Scans

A scan needs an archived record in three cases, and asks for it in each:

| case | what the scan does |
|---|---|
| A reported volume is unknown or disputed, or its deletion has fewer than three reports | Asks every node for those ids |
| Enough nodes are silent to hide a volume | Repeats itself with all archived records |
| The audit must prove that no record is missing | The orchestrator includes them after a restart, and hourly |

The first design loaded a record for a scan by id. The three holders of a deletion archive it at different times, so each
scan in between would have loaded it again on the others, for ever. Queries now read a record without loading it.

## Result

With the same 10,000 records archived, a node takes 24 MiB and a scan 0.01 to 0.02 s. The 4 MiB exceed the 0.5 MiB of the
name index. A start still decodes every record once, and the node has 30 MiB a few seconds later, so the rest is probably
memory that the allocator has not returned.
