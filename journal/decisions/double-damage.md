# Repair when both copies are damaged

**Problem.** A repair pulled a whole chunk of 256 KiB from the other copy. If that copy had any damage in the chunk, both
repairs failed for ever, although every block was intact somewhere. The scrub also stopped at that chunk.

| option | verdict |
|---|---|
| The source returns what it can read, and lists the rest | Changes the store's interface and a message |
| Always pull 4 KiB at a time | 64 round trips for the common case of one damaged copy |
| Bisect after a failed pull, and pull only the halves that fail locally | Chosen: the common case is unchanged, and so is the protocol |

The first version halved the byte count, which includes the keys before the extents, so its pieces straddled blocks. A
piece with the end of a block that only the owner had lost and the start of one that only the mirror had lost was
unrepairable. Bisecting down to bytes fixed that case, but not a block next to one that both had lost. Midpoints are now
multiples of 512.

Each failed pull reports a range to the other node's scrubber. With one delay for all ranges, those of a block that both
copies had lost kept a repairable block waiting for more than a minute. Each range now has its own retry time.

A repair needs two complete copies, so it does not help a new mirror whose two sources, the owner and the superseded copy,
have different damage in one chunk. A transfer therefore halves a failed pull until it has everything before the damage,
and keeps that position for the next source. Seed 242211617 showed that this is not enough: the superseded copy was
damaged in data that the owner had since overwritten, and the owner's first byte after that was damaged too, so neither
could advance. A pull of one byte now returns the hole before that byte first.

## A read of bytes that both copies lost

**Problem.** A review damaged block X on both copies and block Y on the mirror. The owner treated the failed repair of X
like any other, and gave up its copy. The new mirror could not copy past X, so the volume stayed degraded, and Y failed
although the former owner had it. A repairable block next to X did the same, since a repair includes a margin of 4 KiB.
The existing test read X last, and did not check the generation.

| option | verdict |
|---|---|
| Never give up a copy after a failed repair | That request also ends an incomplete mirror's grace period, which is what lets the repair succeed later |
| A distinct error code from `repair_range` | The bisection of extensive damage can exceed the read's timeout of 10 s, and then there is no code |
| `repair_range` reports the source's damage as soon as it sees any | Chosen: the owner repeats the read, and returns its result without a failover |

## Carrying lost bytes along

**Problem.** A transfer could not express "these bytes are lost", so no new copy became complete until X was overwritten.
One sector blocked a drain, or left a whole volume on one copy after a failover.

| option | verdict |
|---|---|
| Skip the bytes | They would read as zeros, which is a wrong answer |
| A list of lost ranges beside the copy | Every write would have to consult it, and it races with live mutations |
| A change of the type `lose_extent`, with the stamp of the lost data | Chosen: R17 orders it against writes, and the index already had such extents for damage that collection finds |

This reversed the first decision above. The source now bisects its own reads and lists what it cannot read, which replaces
three mechanisms: the repair's bisection over the network, the transfer's halving of pulls, and the pull of one byte. A
source of version 0.2 does not do that, so two copies with different damage in one chunk wait for its upgrade.
A receiver of version 0.2 accepts no lost extent, and at first a new source refused it the whole chunk too: 2 of 134,400
simulated runs never finished a backfill. Such a receiver now gets the part before the damage, and its sources take turns.

A lost extent never replaces data with an equal stamp. The receiver first asks its other sources for those bytes, and takes
only data with exactly that stamp, which makes an outdated copy a safe source. It does not wait for a silent superseded
copy. That copy instead asks both current ones before it deletes itself, and they fetch what they lack.

## Damaged keys

A request that met a damaged key gave up the owner's copy at once. If the mirror was damaged elsewhere, the volume lost both
copies in turn. A key range is now repaired like an extent, and where the source's index is damaged too, the repair skips
what is readable locally. A copy is given up only if it stays unreadable after the other one has supplied the range.

## Stale copies that are rebuilt

**Problem.** Eight places dropped a copy, and three of them first let the owner take its lost sectors. An owner's own backfill, a
divergence and a discard did not. Asking first also covers only the damage that the owner knows of, and it is the rebuild that reads
everything: with one unnoticed bad sector on the owner, a mirror that returned from an old disk dropped the last intact version.

| option | verdict |
|---|---|
| Ask first in the other places too | An install cannot wait, and unnoticed damage stays uncovered |
| Mark the copy in the record, and drop it later | Every reader of the copy would have to honour the mark, and one that forgot would serve diverged data |
| Rebuild in place, chunk by chunk | Needs no space, but a deletion without a tombstone, and a copy that is wrong beyond its cursor |
| Rename the copy in the store, and delete it like a superseded one | Chosen: the volume's own copy is empty exactly as before, and both requests that preceded drops are gone |

A quarantined copy answers only pulls for its own id, which only the salvage of a lost extent sends. The limit of its valid stamps is
stored as a gap, and every install lowers it by the branch points and discards since the last one. Without that, `stale_copy_test.cpp` reads
a write of the lost branch.

The cost is space for a second copy until the rebuild ends. A node that lacks it drops the quarantined copy once the owner has answered, so it
supplies the known lost sectors only. Freeing it behind the rebuild's cursor would close that; it was not built.
