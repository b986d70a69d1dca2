# Location hints

## Problem

In 0.4.0, a gateway's first open connected to about half of the fleet (440 of 1,000 nodes), and each lookup of an absent name to all of it.

## Options

Only the last was built; the others' figures are computed for 8,000 nodes with 30 owners each.

| option | why not |
|---|---|
| Locations in the name index | Each move would write to a quorum of disks. The index has no shards, and a rebuild would stop lookups |
| Three holders per volume, hashed over all nodes | A restarted node would connect to 180 holders, and hardly two hints would share a call |
| The registrars as holders | Each open would first have to discover the roster, which changes with every restart of a registrar |
| Repair on a miss, without a periodic refresh | No idle traffic, but a volume that nobody opens for months loses all three copies to restarts |
| Three of 16 holders that the inventory determines, refreshed every 2.5 to 5 minutes | Chosen. A node has at most 16 such connections. At 250,000 volumes a holder has about 94,000 hints and 36 connections a second |

A fleet of up to 16 nodes has no hints, since a sweep is as cheap. The simulator's fleets are that small, so `LocationHintTest` covers the
hints with 100 nodes. A simulator built with three holders and no refresh, so that every fleet above three nodes used hints, passed 1,000 seeds.

Hints prove nothing. Absence comes from a quorum of the name index, as for a creation (R24).

## Gain

100 gateways each opened their first disk in a fleet of 100 nodes. The fleet accepted 73.4 connections per open with 0.4.0, and 10.6 with
hints. Those include the leases, the I/O and the replication of the writer's record. `LocationHintTest` bounds the search itself at 4 nodes, and at 28
for an absent name.

Hints also tell a stalled client that a sweep is useless: either they confirm its generation, or no holder answers. With 150 gateways, a
freeze of all 100 nodes for 5 s caused 14,770 connections with 0.4.0, and 2,910 with hints and [batched polls](stalled-clients.md).

## What still sweeps

- An open after all three holders have restarted within one refresh interval, or while they are all down.
- A name whose index entry is stale, as after a deletion that did not reach the registrars.
- An open of a volume whose three members are all unreachable. Those sweeps back off.

## Wrong guesses

- Each stalled volume first looked up its hint on its own jittered timer. That defeated the batching: 1,659 calls in a minute for 100
  volumes, against 700 with one backoff that all of them share.
- A holder of 0.4 first counted as unreachable, which would have delayed every necessary sweep by 30 s during an upgrade.
