# Backup streams

## Problem

Every backup was a full read. A stream must carry only what changed, and an invalid or interrupted import must change nothing,
although the input is a pipe of any size and the disk can have many shards.

## Format

| option | why not, or why |
|---|---|
| A checksum per record and one over the whole stream | The second hashes every byte again, and finds a missing record only at the end |
| One stream per shard | The importer would need the exporter's layout |
| **Records by disk offset, each checksum chained to the previous one** | One rule detects truncation, reordering and splicing, at the record where they occur. It costs 40 bytes per record |

Snapshots are matched by a random id that an import keeps. Two disks often have snapshots of the same name.

## An import that changes nothing

A full stream fills the claims of a new disk ([clones.md](clones.md)), together with the keys of its snapshot. For an increment:

| option | cost |
|---|---|
| Verify it in a temporary file, then write | Space for the whole increment, and a kill during the writes still leaves a mixture |
| Stage it in another object of the disk, then copy | Every successful import writes twice, since extents are never re-keyed |
| **Write under a pending restore of the base** | A failed import rewrites what it wrote, and the disk refuses I/O until then |

Only the last was built. It reuses the restore's fence, its ownership by the root, and its ending on all shards. The shards are
locked, so each cuts the new snapshot as it unlocks, with no hold.

"Nothing has changed since the base" is too strict a precondition: a restore or a rollback rewrites ranges with the same data, and a
retry would be refused. The importer compares the content of the changed ranges. It does so under the lock, and before the root allows
writes, since a rollback would otherwise erase a client's write that preceded the lock.

The temporary file remains in two roles. The first 16 MiB are verified before the lock, so a short invalid stream leaves nothing to
roll back. An increment that grows the disk is verified whole, since growth cannot be undone.

## Speed

Mapping the allocation of each changed range would cost a round trip per range, and mapping the whole disk would take time in proportion
to its size. The exporter reads a changed range of up to 1 MiB at once, and finds its discards by their zeros.

`bench/backup streams --data-size 4G --nodes 4`, on 10 Gbit/s links (1,192 MiB/s) and tmpfs, on a 32-core VM with a load average of 29
from other work. 1% of the disk had changed, in runs of 64 KiB.

| | full | increment | share |
|---|---|---|---|
| Bytes | 4 GiB | | 1.00% |
| Export | 4.59, 4.60, 5.00 s: 890 MiB/s | 89, 94, 95 ms | 2.0% |
| Import | 3.68, 3.94, 4.01 s: 1,039 MiB/s | 100, 112, 136 ms | |

With 2 GiB and a busier machine, full exports took 3.0 to 5.4 s, and increments 4.0 to 4.2% of that; full imports took 2.4 to 5.7 s. The exporter used about 1 CPU s per GiB,
so it was not the limit. Its reads take the tenants' path on the owner's event loop, which is the likely one; that was not profiled.
