# Data shards of a bucket

## Problem

A bucket was one volume: it could not outgrow a node, and its drain took one link's time. Listings and conditional puts need one
index, so only data can leave the root. That makes a put and a delete span two volumes, with a stateless gateway between them.

## Where the root records a location

| option | cost | decision |
|---|---|---|
| A shard and an id in each segment of a part and a manifest | Every path that handles parts changes, and a manifest doubles | No, on paper |
| An upload stays in one shard | A 5 TiB object is one shard | No, on paper |
| The root's blob keeps its offsets, as holes, and a table maps ranges to shards | One index scan per chunk of a sharded bucket | Built |

With the table, parts, manifests, range requests and leases are unchanged. A read finds a location and redirects, and the punch that
reclamation already did turns the locations in its range into releases.

## Keys and limits

The first plan copied revocations into every shard and gave each a share of the limits. A revocation would then fail while any
shard is down, and would race with growth. Equal shares suit a disk, but a bucket's load is on its newest shards, so it would get a
fraction of its limit.

Instead the root admits every chunk, with a read-only command that checks the key and charges the limits. The shards know neither. The price
is a small request to the root per MiB, overlapped by the pipeline, and that a transfer stops while the root is down.

## Late writers

A freed id must never be opened again. A tombstone per id would need its own collection. A shard keeps only the highest freed id, and refuses
to open any id up to it. That can refuse a healthy put which was staged just before an aborted one, so a gateway opens the blob before it
reads the body, and stages again. Ids are the root's generation and sequence, since a root that has lost writes reuses sequences. The root's own
blob ids had that flaw too, and now carry 16 bits of the generation.

A blob is readable only once sealed. Without that step, a shard that lost its last writes would serve zeros.

## The threshold

Staging began above 1 MiB, so a bucket of 500 KB objects would never have left its root. A sharded bucket stages above 128 KiB, which is also the
cache's limit. Medians in ms, alternating requests on loopback, on a machine with a load average of 41 on 32 cores:

| object | put, whole | put, data shard | get, whole | get, data shard |
|---|---|---|---|---|
| 256 KiB | 4.0 | 10.6 | 1.8 | 2.5 |
| 4 MiB | 14.9 | 22.0 | 7.1 | 7.8 |
| 32 MiB | 99.1 | 94.8 | 40.5 | 39.7 |

A blob of one chunk could be opened, written and sealed in one command, which would save two of its five replicated writes. That was not built.

## Growth

Each growth adds a group to the root's configuration, so it adds an eighth of the shards: about 70 groups for 16,384 shards. A shard whose node is
full makes the put ask for another. Unbounded, a full cluster would gain a shard per refused put, so the root stops asking at eight such shards.

## Wrong guesses

- A test of the bandwidth limit took 2.4 s instead of 4. Each growth is a generation, and a generation starts with an empty debt. The test had a
  growth per object; a real bucket has one per 64 GiB.
- A gateway that is killed during a growth can leave a claim, which expires only after 60 s.
- The simulated crashes seemed to leak a blob after a failover. The simulated clocks differ by minutes, and the lease had not ended on the new owner's.

## What remains

If the root loses writes and an operator accepts that, blobs that the lost history staged stay in their shards. No sweep compares the two.
