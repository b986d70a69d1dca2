# The space ledger

## Problem

Space was checked and never reserved. A mirror offered all its free bytes to every owner, and cannot refuse a logged write, so
[30 disks overfilled it](../bugs/space/failover_overfills_nearly_full_witness.md). A restore [lost its space](../bugs/space/k24.md) to another volume. A
[full witness](../bugs/space/owner_crash_with_full_witness_stops_io.md) could not log a failover's tail.

## Credits

| option | verdict |
|---|---|
| Divide the free bytes among the mirrors | Version 0.4.0, below a twentieth of the capacity. It refuses a write that fits, and was removed |
| A standing credit per volume, renewed by each reply | Not built. Idle volumes hold it, so it needs a recall or an expiry that writers wait for, and the first volumes take all of it |
| Credit ahead of demand, by the recent peak | Not built. A shortage may then be only speculation, so writers must wait instead of failing, and partial grants can livelock |
| **An allowance, and exact credit beyond it** | Chosen |

Every credit is for a write that waits for it, so the space is as good as used, and the node subtracts it from the free bytes of all its users. A writer
therefore never waits for another volume: it gets its credit or `ENOSPC` within a round trip. The counters are totals of the generation, so resent and
overtaken messages need no handling.

The allowances of a node's mirrors add up to an eightieth of its capacity, or half its free bytes. They are not in the ledger: if the node fills up before
the owners hear of it, the margin of a twentieth absorbs them. With 60 mirrors, a node of 80 GB already allows the 16 MiB that a volume can have in flight, so
the ledger costs nothing until a real disk is nearly full. Beyond the allowance, a write costs an index lookup, and if it allocates, a round trip without a disk
write and a second execution of its command.

That cost was measured with new writes of 1 MiB over NBD to nodes of 4 GiB on a tmpfs, with an `-O1` build on a loaded VM, in three alternating pairs. With 400 idle volumes on the same
mirror, every write needs credit.

| MiB/s | within the allowance | with credit |
|---|---|---|
| One write at a time | 496, 493, 505 | 456, 448, 482 |
| Eight | 1,324, 1,216, 1,313 | 1,140, 1,133, 1,102 |

**Limit:** A file system that another program fills takes no notice of the ledger. The store's reserve file covers that case as before.

## Reservations

A reservation names the size to which a copy may grow. So nothing has to be charged: the rest follows from the copy's allocated bytes, it covers a backfill, and what a restore frees on
its way stays its own. The command reserves, and checks against the free bytes that the node had at that moment, which makes the check atomic without a second
implementation on the node. The shard's owner renews the reservation, and measures it again if it has none.

Storing it in the volume's keys was not built. It would outlast a restart, but a killed command would leak it, and version 0.4 could not run the restore.

## The tail of a failover

| option | verdict |
|---|---|
| Limit the uncommitted bytes to the witness's credit | Not built. A full witness would fail tenants' large writes while both copies are healthy |
| Preallocate 48 MiB on every witness | Not built. It covers one volume's tail, and not those of a host |
| The owner commits, and delays only its reply until the mirror has the commit notice | Not built. A move's destination and the witness learn of that commit, which the mirror could still discard |
| The mirror applies what the owner confirms | Not built. A surviving owner could then no longer discard its own tail |
| **The owner commits after a confirmation, and the mirror applies only once its failover is chosen** | Chosen, as R34 |

It costs a round trip without a disk write per batch, while the witness is full, and for the first large write after a pause of a second. The model's mutant
`commits_unconfirmed` loses a write, and so does a discard after a restart.

**Limit:** A write that began without a confirmation, because it was small or the witness's last report showed space, still needs the witness's reserve.

## Checks

The random simulator's stores are too large for credits. So it also ran 800 seeds in a build with an allowance of zero, in which every commit awaited a confirmation. None failed, and
mirrors discarded a tail 29 times.

Later, R45 got a model and a simulated fleet of its own. Writing the model showed that the ledger is not exact: a grant leaves the volume's own tail to its owner, whose figure of the
free bytes can be old. So a node can exceed them by one volume's writes in flight, at most 16 MiB, however many volumes it has. The margin absorbs that. Keeping spent credit in the ledger until
the write is applied would be exact, but counts it twice for the other volumes, and so refuses writes that fit. The model checks the bound in 5.5 million states, and six switches break it.

The first simulated fleet passed 150 seeds, and 25 more with a ledger that ignored tails: its nodes filled only once, within the tolerated bytes. With alternating passes of writes and trims,
both mutations fail at the first seed, and 400 new seeds pass without them. Seven of those first failed through the fleet's own fault: a message delay whose maximum was below its minimum never ended.

## Mistakes

The first version passed the simulated tests, and the 30 disks still overfilled a real node. It assumed that a store counts a logged write as live, and the simulated
store had been changed to agree. A store does so only once the write is applied, on a mirror up to a second later, so spent credit was offered again. The ledger
now subtracts the tails of the other volumes. That also bounds the concurrent writes of a node's owners, which had the same fault.
