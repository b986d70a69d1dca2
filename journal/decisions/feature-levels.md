# Earlier programs in a fleet with shards

## Problem

The feature level covered nodes only. A bucket gained shards at its first put after the last node's upgrade, whatever still ran
beside it. With one such bucket on 9 nodes, `fhv scan` of 0.2.0 exited 0, omitted the bucket, called three healthy nodes unreachable,
and showed 7 of 12 healthy volumes as degraded or unknown. An orchestrator plans from that view. I expected it to replace witnesses,
but it changed no generation in 20 s with a grace period of 1 s. A gateway of 0.2.0 lost the bucket, with an error that named no cause.

## Options

| option | verdict |
|---|---|
| Order the upgrade in the changelog | Was in place, and enforces nothing |
| An operator's command that enables the feature | One more step to forget, and the operator knows the running programs no better |
| Raise the wire version once shards exist | Cuts off an idle NBD gateway from its whole disks, because someone created a large one |
| Remember old callers for 10 minutes | Also finds idle ones, but one old `fhv status` blocks sharding for that long, and a node's restart forgets them |
| Wait while one is connected, and refuse those that come later | Built |

Gateways are stateless and unlisted, so no check can find all of them. The wait is thus only for availability, and the refusal is
for safety. The level travels in a byte of the hello that was reserved, and that both proofs cover.

The refusal is `permission_denied`, because 0.2.0 counts every other error as a missing answer, and concludes from enough answers that a
name does not exist. Every node refuses scans, not only those with a shard: otherwise the old program still gets a partial view. For that
the level is stored with the node's intent, and a new node adopts it with the bans.

A volume that already has shards grows without the check, so a forgotten old program cannot fill its shards.
