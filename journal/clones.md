# Clones

## Problem

Fifty VMs needed fifty imports through a gateway. A clone must be independent, be copied between nodes at link speed, and never
be served partly filled, whatever fails meanwhile.

## Where the partial content lives

| option | for | against |
|---|---|---|
| A volume of generation 1 that starts with a gap, and names its origin in the configuration | It outlives its creator, and the transfer mechanism fills it | Recovery assumes that some member or superseded copy holds every gap. Failover, the discard of a lost tail (R18), repair and drains would each need a case for a volume that no member holds, and a missed one serves zeros |
| An empty volume whose owner writes the content as ordinary mutations, behind a flag that refuses I/O | Ownership is untouched, and it resumes after a failover | Every byte crosses the owner's event loop and the tenants' channel, outside the pull window. A sharded root needs a protocol to open last. A failed clone needs someone to delete it |
| **A claim (generation 0) whose copies are filled before the activation** | A claim already holds the name, never serves, is in no listing, delays a drain, and is cancelled by every recovery ballot. The root's activation already adopts the shards atomically | It needs a living creator, and starts again if a destination fails |

The first two were rejected on reading the code, and were not built. The third changed three things in ownership: the creator
renews a claim, a competitor cannot cancel a renewed one, and the owner activates none with a gap. Generation 1 starts at the
copies' sequence, as any successor does. A full import uses the same claims ([backup-stream.md](backup-stream.md)).

The clone keeps the snapshot's stamps and starts at its sequence. Otherwise R17 would drop the clone's own writes, and a tree would
reuse inode numbers. Any complete copy of a clone is therefore a valid source for another one, until it is activated. All clones
of one command are activated together for that reason.

Deletion of the source needs no coordination: a flattened read fails once the copy lacks the snapshot, so a batch is either right
or refused.

A snapshot contains the attachment, the locks and the sessions of its volume. Each copy deletes those keys after its transfer.
With them, the clone of an exclusively attached disk would refuse every writer.
