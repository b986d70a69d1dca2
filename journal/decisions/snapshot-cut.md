# The cut of a snapshot across shards, and who leads it

## Problem

On one shard a snapshot is one mutation. The shards of a disk have independent logs, so cutting each at some moment is not
enough: a guest writes its journal to shard 1, gets the acknowledgement, and writes the data to shard 2. If shard 1 cut before
the first write and shard 2 after the second, the snapshot is a state that no crash could leave. The target is a stall of
50 ms across 80 shards, and 10 ms for a whole volume.

## The cut

| option | verdict |
|---|---|
| Cut each shard, with no hold | Wrong, as above. With the root's link at 1 Mbit/s, ten snapshots under dependent writes showed it in two of two runs |
| The gateway pauses its requests | Wrong with two gateways, as in a live migration, and needs the gateways to be reachable |
| Cut at a timestamp | Trusts clocks, which no other rule does |
| Each write carries the gateway's last seen cut | No stall, but dependencies between two gateways pass outside the system |
| Detach every shard, as for a handoff | Refuses I/O, which a gateway without `--retry-timeout` passes on, and costs a generation per shard |
| **Each shard delays writes from its cut until all have cut** | Chosen |

The first design had each shard remember whether its hold was unbroken, with a timeout and a new generation as the ways to break it.
That is state in memory which safety depends on. The check is now a read of the log instead: is the cut still the shard's last
committed mutation? It is confirmed by the mirror like any read, so a deposed owner cannot answer it, and it can be repeated. The hold only makes
the answer likely to be yes. An expired hold on an idle shard no longer costs an attempt.

Before each attempt, every shard commits one mutation that drops its unused cuts. This bounds what failed attempts leave to one cut per
shard, opens the connections outside the hold, and keeps 79 shards from holding for one that is down.

`bench/snapshots stall --shards N` takes 100 snapshots of a full 960 MiB disk on 10 nodes in tmpfs, and reports a continuous
writer's longest gap during each command. The control is an equal time without one. The 32-core VM had other load in every run, and
the control shows how much: the first run was the quietest.

| shards | run | stall p50 / p99 / max, ms | control p50 / p99 / max, ms | command p50, ms |
|---|---|---|---|---|
| 1 | 1 | 1.2 / 1.8 / 2.4 | 0.3 / 1.9 / 2.8 | 17 |
| 1 | 2 | 2.3 / 5.3 / 6.0 | 1.8 / 5.8 / 5.8 | 27 |
| 1 | 3 | 8.2 / 20 / 26 | 7.1 / 22 / 23 | 46 |
| 1 | 4 | 12 / 29 / 45 | 11 / 27 / 30 | 59 |
| 80 | 1 | 1.5 / 3.4 / 5.7 | 0.9 / 2.8 / 3.5 | 22 |
| 80 | 2 | 4.8 / 13 / 21 | 2.9 / 7.1 / 23 | 43 |
| 80 | 3 | 16 / 43 / 47 | 12 / 26 / 28 | 100 |
| 80 | 4 | 18 / 39 / 39 | 12 / 23 / 29 | 94 |

The floor of a sharded cut is the slowest shard's durable write plus one round trip, so slower disks add their commit time.
On the VM's busy ext4 disk, 40 snapshots gave a median and a maximum of 18 and 77 ms for one shard (control 19 and 109), and 30 and 140 ms
for 80 shards (control 23 and 52).

A wrong guess: the fault campaign was expected to catch a cut without a hold, and passed 26 snapshots of such a build. So did a test with
512 shards. On one machine the cuts are less than one write apart. Only a slow link at the root separates them, which is what
`test_snapshots_of_many_shards_hold_a_prefix_of_dependent_writes` uses.

## Who leads

| option | verdict |
|---|---|
| The command | The stall would include the round trip to an operator's machine. A killed restore would leave a volume unavailable until someone repeats it |
| An orchestrator | Nothing else that keeps a volume available needs one, and several run at once |
| **The root's owner** | Chosen. There is one per generation, the shard map is constant for it, and a successor finds the work in the catalog |

The price is that the node links the client library. A superseded leader's requests can still reach a shard, so each carries a number that
the root issued, and a shard ignores numbers that it has passed.

## Restore

Making the head see an old layer would take no time and no space, but every read and every transfer would then need a tree of layers
instead of one comparison of sequences. A restore rewrites the difference instead, as ordinary mutations behind a replicated cursor.
It therefore needs free space, and can block. It then stays pending and says why, since there is no earlier state to return to. The
command first checks that every shard answers and has the cut. `bench/snapshots restore` rewrites 480 MiB at 364 to 436 MiB/s on one
shard, in steps of 2 MiB with one in flight, and at 1,475 to 2,076 MiB/s on 80.

A lease check cannot see a client that is cut off, so the restore also raises the attachment epoch and ends every session. At first
that fenced only writes. The fault campaign then found two mixed reads in 153 restores: a connection had opened just after the check of a killed
command, and one request read a shard before the restore and another after it. Reads now carry the epoch of their opening, and the next 481 restores had none.

The records of unlinked open files first seemed to belong with the sessions, which are not restored. That would lose data: a file that was
unlinked after the snapshot returns with its name, and the record would free it at the next renewal. They are restored with the inodes.

## No mark in the configuration

A flag in the configuration would let a scan see which volumes have snapshots, and shut out old nodes. Setting it is a generation change on
every shard, so a volume's first snapshot would refuse I/O. Instead the owner reads the catalog when asked to delete the volume, and each request
looks up one key, whose absence the store caches, to learn of a restore.
