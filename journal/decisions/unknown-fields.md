# Unknown fields in configurations

## Problem

The codec skipped trailing fields that it did not know. An acceptor stores the successor that it decoded, so an older node
would vote for a value without the newer fields, and a recovery ballot could adopt that value: two different successors of
one generation. `Configuration` also had 20 fields, the most that `for_each_field` could bind. Found by reading the code.

## Options

| option | build time | hot path | compatibility | verdict |
|---|---|---|---|---|
| Tagged records from a library (Debian has Protocol Buffers 3.21, Cap'n Proto 0.9, FlatBuffers 2.0) | Not measured. Adds a generator, and a schema beside each struct | Not measured. Payloads must travel outside the record to stay uncopied | The positional codec must stay anyway, for store format 1, metadata 1 and wire 1: two codecs | Rejected on compatibility alone |
| An `unknown` byte string in every nested aggregate | Unchanged | A string in each `Member` | Released nodes still drop fields. An older proposer would copy fields whose meaning it does not know into a successor | Rejected |
| Refuse what cannot be represented | Unchanged | None for messages without a configuration, since the choice is made at compile time | Unused fields cost nothing; released nodes refuse too | Chosen |

Carrying a field through is not enough even where it works. A node that ignores a shard map would serve the wrong
offsets, so it must not take part at all.

## Design

Every aggregate of a vote declares `kBaseFieldCount`; a test walks the type to check that. A later field is unused while it
encodes as zero bytes. When one is used, the encoder sets bit 31 of that aggregate's length. A released decoder reads that as
a length beyond its input and fails, so the rule also binds nodes that were written before it. A current decoder fails with
`unsupported` if bytes that it would skip are not zero. To the protocol, either is a lost message.

Safety thus needs no agreement on versions. The feature level in `NodeStatus` is for availability only: it refuses a feature
with a clear message while an older node answers. A silent node does not block it, since a large fleet always has one.

`for_each_field` now binds up to 64 fields, in groups of eight; a further group is one line. C++23 has no way to bind any number.
