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

## Many clones

If all 40 copies of 20 clones pull from the snapshot, its two links carry everything. Instead, a node receives the content once,
makes its further copies from that one over loopback, and supplies one other node at a time. The number of holders doubles with
each round, so 8 nodes need two rounds.

`bench/backup clones`, with 8 nodes in tmpfs on a 32-core VM whose load average from other work was 28 to 45. The times are those
of the whole command.

| links and disk | sources | one copy over one link | 1 clone | 20 clones |
|---|---|---|---|---|
| 1 Gbit/s, 128 MiB | The snapshot's two copies | 1.07 s | 1.37, 1.38, 1.39 s | 17.3, 18.3, 18.6 s |
| 1 Gbit/s, 128 MiB | Doubling | 1.07 s | 1.37, 1.39, 1.40 s | 3.12, 3.17, 3.20 s |
| 10 Gbit/s, 512 MiB | The snapshot's two copies | 0.43 s | | 12.8, 13.5 s |
| 10 Gbit/s, 512 MiB | Doubling | 0.43 s | 0.51 to 0.55 s in 5 runs | 3.35, 3.54, 4.41, 4.86, 5.66 s |

Two rounds take at least 2.15 s at 1 Gbit/s. Passing on each chunk as it arrives would approach 1.07 s, and is not built. At
10 Gbit/s the 20 clones are 20 GiB through TLS and into tmpfs on one shared machine, and their time follows its load. A local copy
could skip TLS, and is not built either.

A source answers `no_space` while too many staged bytes wait. The first version took that for a full destination and gave up. Every
failure of a transfer is now retried until 30 s pass without progress.
