# Names with six dead hosts

## Problem

A name was proven free by asking every node. A volume has three records, so three unresponsive nodes in three racks could hide
one, and creation, `key create`, `key revoke`, ListBuckets and CreateBucket then stopped in the whole fleet. Retired nodes counted
too. `tests/fault/test_dead_hosts.py` fails that way at `0462de4`. ListBuckets also read every record of the fleet.

## Options

Only the last was built. The figures of the others are calculated, for 1,000 nodes and 100,000 volumes.

| option | cost | why not |
|---|---|---|
| Discount retired and drained nodes | None | Six hosts that die together still stop everything. |
| Eight records per volume | 500,000 more records, in every scan until they are archived | Erased and removed nodes erode them, so it needs a durable certificate that every volume has eight, and that must name the nodes it counted. Two inventories still miss each other. ListBuckets needs a second index. |
| Every node stores every name | 100 million entries; a durable write on each node per creation | Too slow. |
| A volume that lists the names | None | Two dead hosts can stop it. |
| All names on 14 registrars | 1.4 million entries of about 35 bytes | Chosen. |

The certificate of the second option turned out to be a list of node ids that every process must agree on. Once that exists, it
may as well be short, and majorities replace every argument about racks. Fourteen is the smallest number whose majority, eight,
survives six dead hosts and shares two registrars with any other majority, so that one of them may have an old disk.

## Choices

- **Every cluster has an index**, also one of three hosts. One path is tested by every simulated run, and a cluster that grows from
  one rack keeps its names.
- **The query of the fleet stays**, but no longer has to be complete. It tells whether a registered volume still exists, so an
  entry is only a hint that one may. Marks of activation and deletion can be lost without harm to uniqueness.
- **A node registers for a creator of 0.2.** Refusing such claims was simpler, and would have broken `s3 mb` on old gateways.
- **The index can be rebuilt from a scan**, so it is a cache like any central view. That needs a fence: a node that has promised an epoch
  refuses claims of lower ones. Only the node-count rule may start it. With the rack rule, two builders that began during an outage
  would each have seen the other's promise, and neither could have finished.
- **Registrars that the local inventory lacks count as unresponsive**, not as removed. Otherwise two inventories could each have an index.
- **Entries are stored in 4,096 pages**, because the store cannot delete a metadata value, and a batch then writes each page once.
- **A rebuild compares digests**, so it sends the entries from one registrar and to the new ones only.

## The model

`builders=2` has no violation in 25,551,799 states, and `builders=3 old_disk=0` none in 87,829,705. Its first version had one: a
promise from before a registrar's rollback was counted for a roster that listed the later boot. The code compares boot ids, so only
the model was wrong. A switch that kept just the last proposal gave no violation with these rosters; the code keeps all of them
anyway, since a chain of three rebuilds over disjoint rosters can hide a chosen one.

## Measurements

`bench/fleet --directory /dev/shm --nodes 60 --racks 10 --volumes 20000 --moves 30`, alternately, on a shared 32-core machine under other load. Seconds:

| version | creation | scan, the median of each run | drain of the empty volumes | adoption |
|---|---|---|---|---|
| `0462de4` | 1.61, 1.56, 1.27 | 0.72, 0.66, 0.67 | 2.23, 2.27, 2.22 | 0.54, 0.52, 0.58 |
| Registration, then the query of the fleet | 1.62, 1.74, 1.37 | 0.65, 0.60, 0.62 | 2.20, 2.30, 2.20 | 0.55, 0.56, 0.78 |

The two steps now run at the same time, and the query is repeated only if it missed a registered volume. That gain is not
measured. Its one run took 2.11 s against 1.07 s, but many minutes later under other load, when the unchanged scan also took twice as long.

## A wrong guess

The orchestrator first replaced an unresponsive registrar at once. That rebuilt the index twice for each brief outage, and it now
waits for `--grace`. I suspected those rebuilds when `DrainOutages` sent 1.17 bytes per byte. Eight seeds gave 1.105 to 1.170
with them and 1.101 to 1.141 without an index: the test's limit of 1.15 lies within the spread of its seeds.
