# Creation from a sample of the nodes

## Problem

In 0.4.0 one `volume create` connected to 40 of 40 nodes, and asked each for the name twice. Every S3 gateway that created a bucket
therefore kept a connection to every node. Separately, creating 100,000 volumes on 300 starved nodes reported 1,813 failures although
all volumes existed.

## Decision

The registrars decide a free name alone. The model needed no change, since the creators of `NameIndexProtocol` never relied on the fleet's
answers. The simulator got fleets of 48 to 58 hosts, in which creators take this path. Everything unusual keeps the old path: a name
with an entry or a reported record, and an index that is absent, sealed or unreadable.

| nodes | connections of one creation in 0.4.0 | now |
|---|---|---|
| 40 | 40 | 24 |
| 200 | all, by the code | 30 |

Those are single runs under strace. The bound is 16 sampled nodes, 14 registrars, and 3 nodes that are asked for their inventories.
500 single creations on 100 simulated nodes leave each with 8 to 12 copies (`SampledCreation.SpreadsCopiesEvenly`).

| question | options | choice |
|---|---|---|
| Which nodes | Uniformly random ones can all be in the large racks. A fixed set per name would not balance | One per host, with the racks in turn |
| A sample without three usable racks | Accept a shared rack, which an orchestrator would correct by a move; or grow the sample | It grows fourfold. So a fleet of three racks, with one of them down, still asks every node |
| When a creator rebuilds the index | At the first dead registrar, as in 0.4.0, which makes every creator contact every node during a rack's outage; never, which loses the quorum without an orchestrator | Above a third of the registrars, or once half as many again are possible |

The fleet's answers were a second defence against an index that had lost an entry. A creator therefore does not use a sample while over
a third of the registrars have restarted, and [the rebuild after most have restarted merges a scan](../bugs/membership/successive_old_registrars_lose_name.md).

## Activations that time out

An owner answers `timeout` if its volume does not serve within 20 s, and the creator passed that on. It now asks the three members until
they show generation 1 or the claim's cancellation, repeats an activation that the owner never received, and retries a cancelled claim.
The run with 100,000 volumes was not repeated; `SampledCreation.SucceedsAfterTheTimeoutOfAnActivation` covers both orders.

## Resizes and deletions

These asked every node too, and through the HTTP API up to three times. They now follow the location hint, and accept its volume only if the
name index and the hints list no other with that name, and all three members confirm one generation. Every other case scans as before, so the
refusal of an ambiguous name and the handling of lost volumes are unchanged.

Volumes with shards still ask every node: their members can be most of the fleet, and only a scan finds a shard that no root has adopted.
