# Data shards of a file tree

## Problem

A tree was one volume. It could not outgrow a node, its reads used one link, and one large tree decided a drain: a rack in which a tree and a
bucket held 70% of the bytes took 8 times the fleet's roofline. Appends, truncations and renames must stay one transaction, so only bulk
data can leave the root. That includes the data of snapshots, and of trees that 0.4 stored.

## Where the root records a location

| option | verdict |
|---|---|
| Punch the range, and store a key with its location | No. The punch has a new stamp, so it hides an uncommitted write, and a snapshot keeps the bytes. The model's `converts_with_new_stamp` loses a write |
| A marker in the extent index, and the location in a reserved key | No, on paper. A copy that missed the conversion gets the key but keeps its data, unless storing a key changes extents. Each read needs a key scan |
| The address in the extent, with the write's stamp alone | No. A gap selects by stamp, so a returning copy never sees the conversion (`gap_ignores_offload_stamp`) |
| The address in the extent, with a second stamp | Built. Transfers, comparisons and repairs select by the offload stamp, and need no other change. A cached extent grows from 40 to 48 bytes |

The extent stores its address minus its offset, so that code which clips a range needs to know nothing about it.

A conversion inserts its version, because a copy with a gap may lack the data. That can revive deleted bytes: the version is in a
layer, the snapshot is deleted, and the head's old tombstone expires before the copy pulls that address. The conversion therefore renews the
tombstone. The model finds the case after 129,280 states without that rule.

Selecting by the offload stamp alone was wrong too, which the simulator found in seed 7755 after 400 clean ones. A seed's gap ends before
a conversion, so the new copy gets the tombstone above the version, but not the version. The tombstone hides nothing there, and expires.
The conversion then inserts the version and renews the head's tombstone, and a snapshot between the two tombstones shows deleted bytes.

| option | verdict |
|---|---|
| The conversion repeats the tombstones of every layer | No, on paper. A punch would need a stamp of its own, in the log too |
| A copy keeps its tombstones until it has applied its source's sequence | No, on paper. That is further durable state, since the copy can leave before that |
| A gap selects a remote extent by either stamp | Built. One condition, and a copy again has every version that its source still has |

The model has one snapshot and a copy that applies in step with the root, so it cannot show this case.

## Blobs

| option | verdict |
|---|---|
| A bucket's blobs: staged, opened, written, sealed, published and released (R23) | No, on paper. Five durable writes, and a record in the root for each blob. They exist because a stateless gateway writes, whereas here the root's owner does |
| One mutation, at an address that follows from its sequence | Built. Two durable writes, and no record on either side |
| Compaction by rewriting blobs and changing the references | No, on paper. It writes data a third time, and a reference could then change twice |
| Punching the dead ranges | Built. The shard's store already compacts its segments, and a reference never changes |
| Reference counts instead of a sweep | No, on paper. Layer merges and deferred punches drop references outside any mutation |

The sweep's cost is a scan of the root's extent index, once per generation and after deletions, for each 4 million ranges. It is limited to 2% of the
event loop, or 20% once a sixteenth of the data waits. A deposed owner's blob that arrives after its successor's sweep stays until the next one.

## Clones

Cutting the data shards with each snapshot does not work, since a snapshot's bytes are offloaded after its cut. A clone copies the root first, and then the
head of each data shard. Offloads continue meanwhile, so two pulls can differ. Only one copy therefore pulls from the source, and the others from it.
If the root refers to a shard that was added meanwhile, the clone starts again.

Those shards also hold what the source wrote after the snapshot, and a clone can belong to another tenant. Its credentials could read those bytes by address until the first sweep.

| option | verdict |
|---|---|
| The creator waits for the sweep | Not enough: the clone's tenant can open it once it is activated |
| Pull only the referenced ranges | No, on paper. Each pull would need the root's references, which only the clone's nodes have |
| A shard stores its own id with its first blob, and refuses reads while it has another's. The sweep replaces it | Built, with the creator's wait. The first sweep of a clone starts at once, and a read costs one more cached key. It [broke the upgrade](../bugs/upgrades/tree_clone_unreadable_during_upgrade.md) from 0.5 |
| The same, but the clone's creator has the id stored, once all nodes are upgraded | Chosen |

## Clients of 0.4

Requiring every gateway to be upgraded would let one old hypervisor keep all trees whole. So the root's owner reads for such a client, and only the nodes must be upgraded.

A tree of 0.4 that was created with `--owner` was meant to stay whole, but that release stored nothing about it, not even in the history. Keeping all
trees of 0.4 whole would leave the largest ones as they are, so they all offload, and the upgrade notes name the command that prevents it.

The first version let writers wait for the stall timeout of 5 s while an old node prevented the first shard. That recurred in every generation of a rolling
upgrade. An impossible growth now lifts the limit at once.

## Cost

Each byte is written twice on two copies. `bench/trees links` gives these sustained writes, against 39 to 43 MiB/s for a whole tree:

| who sends a blob | MiB/s | verdict |
|---|---|---|
| The root's owner | 21, 23, 22 | Its link carries each byte to the mirror and again to a shard, so one half is the floor. Kept for a mirror that is incomplete or damaged |
| The root's mirror | 31, 36, 36 | Built. Its outgoing link was idle. A version is the same on both copies, and the owner still checks each before the conversion |
| The client, for large sequential data | | Neither built nor measured. It would also halve the disk writes, but tenants would append blobs, and the sweep could not wait for those |

One run of `bench/drain --shape skewed --nodes 20 --nodes-per-link 1 --link-rate 400mbit --copies 100 --data-size 3G` took 5.9 times the roofline
while the bucket was still whole, since its 1.1 GB alone need 22.7 s of one link. With its ranges, the first run took 1.17 times.
On 10 Gbit/s links with four nodes each, the two runs with spare CPUs took 1.17 and 1.15 times, with the links 95% busy, so the shape leaves no cause of its own there.
With one node per such link, two runs took 3.7 and 8.1 times the roofline, [for lack of CPUs](huge-volume-drain.md#the-skewed-rack-on-fast-links).

## How many links a tree's readers use

Eight sequential readers on links of 45 MiB/s got 125 to 161 MiB/s. Their files had been written at the same time, and blobs go in turn to the shards of
the latest growth, so at any offset all eight read from the same three shards. Eight requests that queue at three links keep 3 * 8 / (8 + 2) = 2.4 of them busy,
and the readers' drift added the rest. A growth now adds at least six shards, for which that formula gives 3.7 links. The rate became 166, 177 and 182 MiB/s.
The price is three more shards for a tree that just exceeds the shard size.

## Wrong guesses

- Tagging remote positions with the top bit seemed free, but a page may hold any position. The offload stamp is the tag.
- A read of a snapshot that takes several steps assumed that its extents cannot change. An offload between two steps would have given zeros; it now fails with `busy`.
- The fault campaign first required empty data shards after all files were deleted, and a run that killed mounts failed that. A tree retains the unlinked
  files of such mounts for an hour, which is the likely cause; that run did not record the bytes. Comparing the shards with the bytes that the root still counts was weaker, since
  a leaked reference would pass. The check requires empty shards again, and ends such a retention by a restore once it has seen the same count for 20 s.
