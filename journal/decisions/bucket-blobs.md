# Large objects, gets in progress, and reclamation without timers

## Problem

A command is one synchronous transaction on the owner's event loop, so a 5 GiB put cannot be one command. It must still
be atomic, a get must not mix versions, and space must come back on a node that keeps no timer per volume. A read-only
command cannot write, so a reader cannot register itself for free.

## Blobs

A large put writes to extents under a new id, the sequence of the mutation that staged it, and one command publishes
that id. Ids never repeat, so a chunk read either returns the version that the get began with or fails.

All parts of an upload share one id, at increasing offsets. With an id per part, deleting an object would be up to
10,000 punches and a reader would have to keep 10,000 blobs alive. The gateway validates the part list page by page and
passes a revision, so the completing transaction reads no part record. These were decided on paper.

## Keeping a replaced version readable

| option | cost | decision |
|---|---|---|
| Punch at once | A get that overlaps an overwrite fails. The AWS CLI's downloads are many such gets. | No |
| Every large get writes a lease | A replicated write per get; gets depend on free disk space. | No |
| A fixed long grace period | Deleted space is held for that long, whether or not anybody reads. | No |
| A 4 s grace period, renewed by readers | A get that lasts over 1 s polls with a read each second, and writes only if its object is gone. | Built |

Only the last was built. In `test_stalled_get_survives_an_overwrite`, a client stops reading for 6 s after an overwrite
and still gets the old 48 MiB; the space returns about 10 s later.

## Reclamation

Every blob without an object has an entry in an expiry index, and the bucket's state record holds the earliest time. A
mutation already reads that record, so checking costs nothing, and each does at most 256 MiB of punches. The reply
carries the next due time and the gateway keeps the timer. The price: a bucket that no gateway opens again keeps its
expired data.

The first sketch gave a staged blob a lease of 10 minutes. Each published put leaves a tombstone in the expiry index at
its lease's end, and the search for the next entry steps over them, so the lease is 1 minute and the writer renews it.

## Moves in the middle of a body

With `--retry-timeout 0`, passing on the refusal of any chunk would mean that a put longer than the interval between
moves never succeeds, and a get whose header is sent cannot answer 503 at all. Middle chunks are idempotent and
invisible, so they are retried for 15 s; the first and the publishing command are refused as P5 says. With moves running
back to back, a single put of 5 GiB and its get passed at the default settings, and the gateway's resident memory
peaked at 29 MiB. The AWS CLI uploaded and downloaded 5 GiB over HTTPS across 7 moves.
