# Placement

## The problem

Version 0.2.0 chose nodes in four places, with different rules: `choose_copy` for new volumes, `choose_destination` for
moves, `choose_witness`, and the failover's spare, which compared only racks. A shared host and a full node were costs, so
each was accepted when nothing else was left, and nothing was said. `tests/fault/test_hosts.py` and `test_placement.py` show:

| case | 0.2.0 | now |
|---|---|---|
| `fhv move` to the mirror's host | succeeds | refused |
| failover with a cordoned witness, two nodes per host | both copies on one host | three hosts |
| drain onto nodes of 512 and 128 MiB, all 25% full | fills of 31 to 46% | 31 to 35% |
| fifty 40 GiB disks, five nodes of which one is empty | all 50 get a copy on the empty node | 20 on each node |
| drain that does not fit | moves copies, then exits 1 | refused, with the missing bytes |
| one disk grows to 150 MiB beside 120 MiB of neighbours, on 256 MiB | `ENOSPC` | no error; no volume moves twice |

## One function

`Placement::choose_node` filters by the constraints (hosts, 90% fill, the caller's limit on shared racks), and orders the
rest by unreachable peers, shared racks and a score. The score depends on the purpose. These single scores were considered
and not built:

- **Fill alone, for moves too.** A drain then sends everything to the emptiest nodes, and takes as long as their links
  need. So fills within 5 points of the typical one are equal, and link time decides. The typical fill is the higher of the
  mean and the median: with the mean alone, one empty node among six at 35% puts all the others outside the band.
- **That band for new volumes too.** It gives the one empty node every new disk again.
- **Provisioned bytes in the band.** Thin disks are provisioned many times over, so that differences of hundreds of
  points would hide both the real fill and the links. They decide for new volumes, and only break ties for moves.

The band costs a drain nothing that a small run shows. `bench/drain --link-rate 200mbit --no-aged --data-size 600M --copies 200`
with seeds 1 and 2, alternately on a loaded machine, gave ratios of 1.36 and 1.38 for 0.2.0, and 1.30 and 1.35 now. Its nodes
are nearly empty, and the newer binary has other changes too, so this is no gain of placement and says nothing about uneven fleets.

Half of the unwritten bytes count as expected growth. That share is a guess, and was not measured against a trace.

A witness without room is still chosen if no other node is as far from the copies. As a constraint, room would leave a full
fleet's volumes with two members, and so stop their I/O at the next failure. A backfill that would use the headroom is moved.

A node's status can be 30 s old while a drain plans every 20 ms, so the planner also sums the copies and moves that it
knows, and takes the higher figure. Otherwise a volume that fitted nowhere in one pass would fit in the next.

## Hosts on the nodes

Refusing a destination on the witness's host would forbid most moves in a fleet of three hosts. Instead the source becomes the
witness, as it already did in a move to the witness itself.

The first version missed one path, which the simulator found in 4 of about 800 seeds: a spare on the host of a superseded copy.
When the owner then failed during the backfill, that copy took over beside the incomplete mirror (R12). Spares now avoid
those hosts, and such a holder takes over only if the owner is retired, when the alternative is to lose its data.

## Admission of a drain

The first pass of a plan is no test of a drain: a volume with two members on the drained nodes needs a second pass.
`admit_drain` therefore places all members, with the function that the drain uses. It packs in another order than the
passes do, so at the margin an admitted drain can still block. It then names the cause, and never uses the headroom.

A drain is refused only if it would make a volume share more than it does now. Otherwise a fleet of one or two racks would
need `--allow-shared-rack` for every node. The nodes store the prohibition rather than the permission, so a drain that began
before an upgrade still ends.

## Shards on one host

The preference for a host without a shard of the volume ranked below the fill band, and `rebalance` and the sender bound offer few
destinations or one. So all planners could put two shards on one host. It now ranks directly after the racks. A planner with a
limited scope gets no such destination while any other host is free, the source's included. A drain can therefore prefer a fuller host.

## Eviction

Version 0.2.0 moved a mirror when its node had 1% free, which varied with the garbage, and moved it back for the same reason.
Eviction starts at 75% of live data, and needs a destination that stays 10 points below the source's fill, so the way back
is closed until something grows. A fixed limit for destinations would do nothing for a node at 95% in a fleet at 78%. The
source's load is summed from the volumes, because its own figure includes superseded copies and would evict again after each
handoff. It does not predict growth: a tenant that fills the last quarter of a node faster than a copy moves still gets `ENOSPC`.
