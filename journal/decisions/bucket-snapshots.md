# Snapshots of buckets

## Problem

A bucket had no snapshot, and so no backup. Its state spans shards in two ways that a disk's does not: a range refers to blobs on data shards (R23),
and keys move between ranges (R31). A bucket under `fhv backup run` always has a snapshot, so neither may stop while one exists.

Of the options below, only the chosen ones were built.

## Blobs

| option | verdict |
|---|---|
| Ranges withhold the release of a blob that a snapshot sees | A range does not know the snapshots of the keys that it has received, so each slice would carry them. Deleting a snapshot needs a sweep |
| Sweep all layers, as a tree does (R30) | Needs a mark over every range and every snapshot, which a slice restarts |
| Cut the data shards too | Chosen. The head frees blobs as before, and the store's layers keep and return the space. A blob is sealed before it is published, so a consistent cut has every blob that it refers to |

It does not work for trees, which offload a snapshot's bytes after its cut. The price: a snapshot needs every data shard to be up.

## Slices

| option | verdict |
|---|---|
| No splits while a snapshot exists | A bucket with backups would never split |
| Slices carry their layers | Layers are sequences of one volume, and mean nothing in another |
| The cut waits until no slice is in transit | A splitting range has one in transit nearly always, so this needs a pause in every range, with a timeout. A donor that is down would block it |
| Cut at any moment, and resolve the bounds when reading | Chosen. A consistent cut is a state that a crash of all shards could leave. The repair of bounds (R32) already resolves those, and its function is reused |

A snapshot's records stay in the range that had them. So a split stores the moved small objects twice until the snapshot is deleted.

## The shard size

At first only the head counted against the shard size. Each round of overwrites after a snapshot then added a layer to the same shard, which reached five times its size, without a bound.
No transfer can shrink such a shard, since layers do not move. It can only stop taking writes.

| for a range | verdict |
|---|---|
| Count the layers as fixed bytes, which lower the size at which it splits | No, on paper. Each split leaves half of the keys, whose overwrites fill the shard further |
| Move old layers to another shard, as a tree offloads them | No, on paper. A snapshot of a range would span volumes, in reads, restores and exports |
| Give all keys away at 1.5 times the shard size, as a multiversion B-tree copies the live entries of a full node | Built. An evacuation is a merge into spare shards, so the protocol and its model are unchanged: the model's slices already include all keys of the root |
| The same at the shard size | No, on paper. A recipient starts at up to 70%, so it would copy 2.3 bytes per byte overwritten, instead of 0.9 |

The evacuated shard keeps only its layers. Until the latest snapshot is deleted, the objects that it shares with the head are stored twice.
Eight writers overwrote 250 objects in random order, with a snapshot after each round, and the shards were sampled five times a second (one run each, on a loaded machine):

| objects | shard size | rounds | largest shard | shards; ranges | stored over the snapshots' objects | longest put |
|---|---|---|---|---|---|---|
| Up to 32 KiB | 1 MiB | 24 | 1.58 times | 79; 8 | 1.01 | 0.13 s |
| 500 bytes to 300 KB | 4 MiB | 12 | 1.55 times | 79; 7 | 1.00 | 0.19 s |

Deleting all snapshots and objects left under 90 kB in all shards together.

A slice frees nothing that a snapshot holds, so a fixed limit would stop the writers of a range for its whole evacuation, which takes minutes at 64 GiB. The limit of 1.75 therefore applies to the
shard's bytes plus an eighth of those that have yet to leave: each slice admits further puts. A range that a restore or an import has overfilled paces nobody.

| for a data shard | verdict |
|---|---|
| Its owner reports to the root after each merge of layers | No, on paper. A crash between the two leaves the shard full for good, unless every generation of every shard reports |
| The shard refuses blobs, the root remembers that, and a gateway asks those shards again before it adds any | Built. It stores one flag per shard. Growth is geometric, so the queries cost a constant per filled shard |

**A restore is outside the bound.** It rewrites within each shard what has changed, so it adds up to that shard's content in the snapshot, and later snapshots keep the rest. Avoiding that needs layers that share extents.
An import can neither split nor add shards while it holds its lock. It first adds data shards for what the snapshots hold, but its own changes can overfill a shard, since a stream does not state their size.

## Restore

| option | verdict |
|---|---|
| Logical: put the snapshot's versions into the present ranges | Copies every changed blob through a coordinator, and needs splits during the restore |
| Physical: every shard returns to its cut, bounds included | Chosen. It is the code of disks and trees, runs on all shards at once, and needs no network |

The design notes forbade rewinding bounds. But an accepted loss does that already, and the repair gives the bounds a new epoch, which voids the slices in flight.
It also recalls the allowances. So the restore only fences the ranges, and adds no step to the model of splits.

Rewinding revives state that other processes believe to be gone. Each of these has a fence and a test (R44):

| in flight during the restore | without a fence | fence |
|---|---|---|
| `FreeShardBlobs` for a deleted object | The restored object loses its bytes | The caller reads the shard's restore number before it lists the releases |
| A put, staged before the cut and written after it | It publishes holes. Its record is unchanged, so the difference does not show it | A pass over the expirations marks every staged blob |
| `OpenShardBlob` for a blob staged after the cut | A leak | The highest freed id becomes the root's position |
| A gateway's cached object, whose upload is completed again with other parts | It has the same blob and date, so the gateway serves the old bytes. A model-run review found this | That completion gets a new revision |
| A slow get of such an object | It continues with the new parts, which have the same offsets | Each `ReadChunk` names the time of the completion |
| `CompleteUpload` with an undone part list | Further parts reach its revision again | Each upload gets a new revision |

The first plan discarded the staged blobs. A donor's stale copy of one that the recipient has published would then have released a live blob, so they are only marked.

## Object lock

Refusing every restore of a bucket with object lock is safe, but useless. A check before the restore misses a put that follows it, and a check in each range
cannot tell a new version from one that has arrived in a slice. So all shards take an import's lock first, and the root's owner compares the
versions as a backup does. A refusal releases them unchanged.

## In use, and deletion

A deletion counts every valid access key as a client. A restore keeps the keys, so it looks only for recent requests.
DeleteBucket closes a bucket for good before it erases the volume, and the erasure refuses snapshots. So the closing now refuses them too.

## Measurements

`bench/bucket-snapshots`, on 8 nodes in tmpfs, three runs each. Other work kept the 32-vCPU VM at a load average of 120 to 210, which the control's longest put shows.
The times are those of the whole command, in ms. A restore also waits until the last request is 6 s old, which is excluded.

| | 1,000 objects of 16 bytes, whole | a million of 16 bytes, 34 shards | 1,000 of 1 MiB, 16 shards |
|---|---|---|---|
| create | 26, 17, 16 | 75, 47, 39 | 40, 36, 28 |
| delete | 26, 17, 17 | 28, 39, 24 | 23, 33, 30 |
| restore, after 1% more objects | 38, 28, 26 | 592, 1,054, 1,246 | 81, 66, 74 |
| restore of every object | 45, 43, 40 | 67,917, 67,076, 50,644 | 2,509, 2,376, 2,622 |
| one client's longest put, with a creation | 9, 7, 8 | 104, 82, 113 | 30, 52, 25 |
| the same without | 10, 8, 5 | 74, 81, 80 | 67, 19, 30 |

A restore of everything rewrites only 15,000 to 20,000 small objects a second. The guess was that each step crossed the
deletions ahead of it again. But in a profile with 200,000 objects, the list of changes had 12%, and single lookups in RocksDB 48%: of the snapshot's value, and of the
replaced version on each copy, before and while it is applied. A merge of two sorted scans, stored as a sorted run like the keys of a move, would avoid them. It was not built.

## What the simulator found

- A shard that was added after the snapshot is restored to nothing. That path had served only disks, and kept every key. The first tests through S3 passed, since the records
  lay outside the bounds until a later slice met them.
- The trim after a repair pinned blobs again, which only a loss needs and only its sweep undoes. One seed in about 400 leaked their records.
