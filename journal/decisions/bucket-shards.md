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

A whole bucket takes objects of up to 1 MiB in one command, and only starts its first growth. While that waited for a silent node, such puts filled a root to three times the shard size.
A gateway now stages them while it grows the bucket, so they wait like larger ones.

## Wrong guesses

- A test of the bandwidth limit took 2.4 s instead of 4. Each growth is a generation, and a generation starts with an empty debt. The test had a
  growth per object; a real bucket has one per 64 GiB.
- A gateway that is killed during a growth can leave a claim, which expires only after 60 s.
- The simulated crashes seemed to leak a blob after a failover. The simulated clocks differ by minutes, and the lease had not ended on the new owner's.

## Lost writes

A root that loses writes forgets the blobs that they staged, and a shard that loses writes keeps blobs whose release the root has confirmed.

| option | verdict |
|---|---|
| Free the ids within the lost range of sequences | Needs no listing, but covers only the root, and deletes by inference |
| Gateways sweep when a reply reports a loss | Needs a durable marker in every shard, and never reaches an idle one |
| `accept-loss` lists the shards, then the root, and frees the difference | Built. It has no state, so a repeated command finishes an interrupted one |

The root has no index by blob id, since a part's location is keyed by its upload. So the command holds 4 million ids at a time, and reads the
locations once per batch. A loss that nobody noticed is swept only if an operator runs the command.

## Random simulation

One seed in ten runs the gateway's code on shards of two objects. Half of them also sweep at random times during the faults.

- Seed 11307 lost mutations 165 to 202 of a root and kept the later ones, and its reclamation never ended. The count of releases is in the state
  record, which survived, while changes of the table did not. The sweep now recounts. Reading that code showed two more results of such a loss: an
  expiration entry without its blob stopped all reclamation, and an outdated entry freed a published blob. Both entries are now dropped.
- Two early reports of a lost write were the check's fault. It wrote just before the phase that rolls back both copies, within the 5 s in which
  the witness may not know of a write.
