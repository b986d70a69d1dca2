# Billing, one quota and suspension

## Problem

An operator could read a tenant's stored bytes from a scan, and nothing else. The quota covered only buckets, and a tenant that did not pay
could be stopped only by revoking keys and credentials one by one, for good.

## Where requests are counted

| option | outcome |
|---|---|
| In the gateways | They keep no state, run on hypervisors with a tenant's credential, and a crash loses everything since the last scrape |
| In a replicated key of each volume | Moves carry it for free. But a deletion takes the month's traffic with it, a split or a clone copies it, an accepted loss rewinds it, reads become writes, and a report reads 100,000 keys |
| Each node flushes to the tenant's key volume | One hot volume per tenant, and a key volume for every tenant name |
| One counter per node and tenant, as an [administrative entry](administrative-entries.md) | Built. Only that node adds to it, so the highest version is right and a sum counts nothing twice, whatever shards a volume has |

Counters per boot would make an old disk harmless, but their number would grow with every restart. Instead a node sends its own counters to
their holders when it starts, and adopts a later version that they return.

Three ways to count wrongly were found, two by reading and one by the test that compares the counters with what clients transferred:

- An S3 gateway serves a cached object after a version check, so the owner sends no data. The check's reply now has the sizes.
- A resent mutation succeeds with its stored result. The reply now says so.
- A bucket answers `key_unknown` or `allowance_exhausted` as a successful command, and the gateway sends the object again. The first put
  of 100 bytes was billed as three requests and 300 bytes.

A wrong guess: a failover was expected to omit a few writes. With 200 writes in flight at each of three freezes, 165 of 600 were counted,
because the successor finds the others in its log and answers them as repetitions. Counting those would need the fact "was counted" in
the log. That was wrong too: [billing.md](billing.md) counts them without it.

Counting decodes each request once more. Random 4 KiB reads by fio at depth 64, alternately on a disk without and with a tenant, gave 150, 151 and
150 against 150, 145 and 150 thousand a second.

## The quota

Counting a disk's allocated bytes would need an allowance protocol in the write path of every shard, and would fail a VM's write in the middle
of its own disk. So disks and trees count with their sizes, and only a creation or a resize is refused.

| option | outcome |
|---|---|
| Scan, compare, create | Two concurrent creations both fit |
| A reservation per volume in the key volume | Every crash between the two steps leaks one, and the id is unknown before the claim |
| An upper bound, expiring holds, and a recount from a scan | Built. Every failure only overstates the bound, and a refusal recounts first |

A recount adds the holds that have ended since it began, so it is right without a lock. The key volume stores what remains as the buckets'
quota, so the [allowances](tenant-quota.md) and the gateways are unchanged. A scan can select one tenant on the nodes, since a deletion
recounts.

A review broke the first version: a tree can be shrunk below its content, so filling and shrinking three trees stored 240 MiB under a quota
of 100. Refusing the shrink would have left the same through a clone or a restore, so a tree counts with the larger of its size and its bytes.

`--size` keeps its meaning. Widening it would have put every tenant with disks above a quota that a script of 0.4 sets.

## Suspension

`detach` was the obvious mechanism, but a handoff reattaches, a drain stops at a detached volume, and clients retry for ever. A flag that
gateways check is bypassed by any gateway that has not heard of it. So it is a property of the configuration, which the owner checks after it
has confirmed its generation. The key volume changes first, and a creator reads it again after its creation, so one of the two sees the other.
