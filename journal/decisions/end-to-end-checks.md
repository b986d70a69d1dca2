# Checking moved bytes, and comparing copies

**Problem.** The source verified its frames, and the destination computed new checksums over whatever reached it. A bit
that flipped in between, in a buffer or on an unencrypted link, was stored as valid, and the old copy was then deleted.
Nothing noticed a range that a transfer skipped. `MovedData.*` injects each of these faults.

## The bytes

| option | verdict |
|---|---|
| Send the store's frame checksums | Frames are salted and laid out differently on each node, and keys have none |
| Read the new copy back and compare digests | Reads every byte twice more, which a move at the link's rate cannot afford |
| One XXH3 per batch, from the source's read to the destination's merge | Chosen: one hash per byte at each end, and no disk I/O |

The hash covers the requested range, and each change's address and stamp, so it also detects a missing change or a reply to
another request. Forwarded mutations carry one too. What stays unprotected is one `memcpy` at each end, between the store's
frames and the hashed buffer, and a disk that returns other bytes than it was given, which the frame checksums detect later.

## Missing content

A batch's hash cannot reveal a batch that was never requested, or one that the store misapplied. So a seed is compared
with its source before it counts as ready, from the indexes alone: keys, values, extent ranges and stamps.

| option | verdict |
|---|---|
| Compare `allocated_bytes` at the final sequence | Free, but a lost overwrite keeps the total, and nothing says where to repair |
| A digest of the whole copy, maintained on every write | A cost on the write path, and a new stored format |
| Digests at one sequence on both nodes, as `fhv verify` does | Needs the ordered channel between owner and mirror, and fails while writes continue elsewhere |
| Compare after the handoff, before the deletion | The new owner would serve the wrong content meanwhile |
| The receiver lists a chunk at its sequence S; the source returns a digest of what is stamped up to S, and the ranges stamped later | Chosen: no pause in writes, and bytes on the link only for recent writes |

The first version reported a false difference in 9 of 1,200 simulated runs. A pull omits what its source has overwritten,
so a seed lacked data that a mirror, which applies later than the owner, still held. Waiting until the seed had applied as
much as its pulls' sources left 1 in 2,000: a mirror that had just been backfilled lacked such data itself. The overwriting
mutation is committed, so it is in the mirror's log, and the reply now lists the ranges of the unapplied tail too. The
simulation fails a run in which any comparison finds a difference.

A chunk that differs is fetched again from every source. If it still equals none, the seed holds something that it should
not, and restarts once. A mirror that was backfilled runs the same comparison before the copy that it replaced is deleted.

## The scrub

The owner's scrub uses the digests of `fhv verify`, which read and verify both copies. The mirror still scrubs itself, since
its period is its own option, so a mirror is read twice per period. Copies that differ under valid checksums are reported
and not repaired: nothing says which one is right.

The position was in memory, with a random first volume, so a node that restarted within a period never reached the end of
a large volume. It is now stored 256 times per period, together with the time at which the next pass starts.

## Bytes without evidence

Two copies can differ although neither contradicts a checksum: the extent has none, or the bytes changed before one node hashed them. This analysis is from the code, and nothing was built.

| case | what a move does | whether it can be fixed |
|---|---|---|
| The bytes changed before the owner sent them | Both copies have them | No. No node has seen other bytes. Only a checksum from the application would show it |
| The copy that leaves has the changed bytes | The seed takes them, so the copies differ as before, and `fhv verify` and the scrub report it | No. Swapping which copy was changed gives the same two disks, and no third exists. Refusing the move would block a drain, and tell nothing more |
| The copy that stays has them | The seed takes the right ones, and the copies differ as before | Nothing is lost |
| The same, and the copy that leaves is slow or down | The seed equals the copy that stays, and the only right bytes are deleted | Only by reading the slow copy. Doing so for all data [took 283 s instead of 1.3 s](../bugs/bad-sectors/k11.md), with one healthy copy meanwhile |

The last case is open. A narrower remedy is not refuted: ask the slow copy only for the chunks that have an extent without a checksum. That costs nothing for data that 0.6 has written, and keeps the
283 s for older data. Its test needs checksums in the simulated store, which has none, so that every chunk of `MovedData.ComparisonDoesNotWaitForASlowDiskOfTheCopyThatLeaves` would count as old.
