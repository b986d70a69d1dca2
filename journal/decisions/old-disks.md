# A node checks its own disk

## Problem

In 0.4.0 nothing recorded whether a disk was old, so a restarted node inferred it from its peers (R13). That had three effects:

- Two old disks agreed with each other, and [lost writes](../bugs/old-disks/k7_silent_rollback.md), [revived generations](../bugs/old-disks/k20_old_generation_revives.md)
  and [gave names twice](../bugs/membership/two_old_registrars.md). Those files each argued that no fix exists, because the disks equal those after a power loss.
  The argument overlooked that a node can store something outside its data disk.
- After a power loss, a volume waited for all three members. With 23 of 24 nodes back, 225 of 1,800 volumes served nothing, 75 of them with both copies running.
- Every restarted node asked every other for later generations, so a restart of 200 nodes left 94,083 connections.

## What a position is

| option | result |
|---|---|
| The log offset alone | Each start continues in a new segment, so an old image overtakes the recorded offset by starting a few times, or by running while its keepers are unreachable |
| A counter in the metadata, raised before each sync | A log record and an index change per sync |
| An epoch and the offset, with the epoch raised after a rollback | Needs the keepers' highest epoch before the node may write anything |
| **The boot id and the offset; the disk lists where each boot ended** | Chosen |

The chosen comparison gives the same result whenever it is made, so a keeper may answer hours late. A configuration already lists each
member's boot, so "has this disk lost anything since that boot" is a question per volume that needs no flag in any record. That also covers
a volume of which the old disk has no record, and it ends by itself with the next generation. Positions of different boots have no certain order, so a
keeper replaces one only if the request names it. Recovery commits a checkpoint in a new segment before the node has compared anything, so
that checkpoint carries the previous end of the log.

## What a rolled-back node does

| option | result |
|---|---|
| Refuse to start until an operator decides | One old disk, which R13 heals, would need an operator. So would a damaged end of a log |
| Stop in the catch-up if both copies are old | Needs a second kind of stopped volume, with its own status and command |
| Use `reported_loss`, as for a client's position | That is a branch point, so the right disk would be erased when it returns |
| **Count one more mutation as committed** | Chosen. R18 then stops the volume, a returning disk ends the stop, and `accept-loss` works unchanged |

A position per volume would spare the volumes that were not written. It was not built: the keepers would store and receive one entry per busy volume.

## Keepers

The position file is reverted with its machine, and after a power loss it is as old as its last writeback. So it can refute a disk, but never confirm one.
Publishing each sync to other hosts would be a third durable write per acknowledgement, so the keepers lag, and only ballots wait for them.

The first design had one rule: a proposer without the other copy's vote publishes before it declares. The model refutes it in 19 steps
(`proposes_before_publication`). A copy sends a vote to the witness and is reverted. Both copies then choose another successor at a lower
ballot, and a later ballot with the witness adopts the forgotten vote. So a recovery ballot that the other copy has not promised
is published before it is sent. That is the same one round trip, earlier.

| option for a failover that reaches too few keepers | result |
|---|---|
| Continue after a timeout | One reverted machine and a partition could then fork a volume, which 0.4.0 prevents |
| Choose at once, and only serve after the publication, as with the recorder | Two successors with one number, one of them stored on the witness |
| **Wait** | Chosen. A minority of the fleet behind a partition can no longer fail over; with a recorder on its side it could |

The first version (c20f09bd) had five keepers with majorities. The fault test with six dead hosts then failed in some runs, when three were
keepers of one survivor. The two quorums are not equally important. Without the write quorum a failover waits, which it did not in 0.4.0. Without the read
quorum a restart only needs the witness, as it always did.

| keepers; write quorum | missing hosts that a failover tolerates | that a confirmation tolerates | requests per second of a busy node |
|---|---|---|---|
| 5; 3 | 2 | 2 | 5 |
| 8; 2 | 6 | 1, and so no rack | 8 |
| **9; 3** | 6 | 2 | 9 |

An owner that reaches only its witness could fail over in 0.4.0, so after a second the publication also goes through the witness.
Four tests of R21 need an isolated pair to choose a successor, and now run without keepers, as a fifth of the simulator's runs do.

Keepers derived from the inventory would change with each edit of it, and an old image has an old inventory. So they are recorded, and a change is
published to the former set. Dead keepers are found only by asking, which ends the rule that an idle node sends nothing: it sends about 24 requests a minute.

## Wrong guesses

- A keeper's own log grows when it stores a position. Publishing on any growth never ends, so such writes and the scrub's start no publication.
  The refresh still carried the grown offset, which cost each idle node about 10 disk writes a minute. It now repeats the last published one, and costs none.
- Nodes that start one after another had two or three keepers for the first half second, while their search backed off. A node's introduction now starts a search.
- A node whose keepers boot late would have replaced them after 10 s, and so lost its only way to be confirmed. It now waits up to 5 minutes.
- A volume asks the fleet if a member is rolled back or has no keepers. Asking whenever one is unconfirmed would bring the storm back while hosts boot at different times.
- The simulator required a copy to recover every vote that a second member had granted. Six of 1,400 seeds then failed, where a reverted copy
  skipped the witness that held its undeclared vote. The model shows that to be safe, so for such a vote the check now begins with the declaration.
- Keeping every keeper that answers made the set depend on the order in which the hosts first started, with two in one rack where five racks exist.
  Each review now returns to the best-ranked nodes that run. A probe that needed no sync also chose a keeper with a hung disk again at once.
- With three racks and one of them drained, the first design had no fifth keeper, and each review asked that whole rack. It now stops after 12 refusals.
- A lost boot was first taken to follow every listed one, since a false verdict seemed rare and harmless. In one of 1,500 seeds, a reverted
  copy was also the keeper of the other, and reported a boot which that one had lost long before. One old disk thus stopped the volume. Boots now
  have numbers, which a node raises past those that its keepers report, and a lost boot counts only against those with no higher number.

## Results

Each figure is one run, on 8 or 9 CPUs of a loaded 32-vCPU VM.

| case | 0.4.0 | with keepers |
|---|---|---|
| 23 of 24 nodes return from a power loss: volumes of 1,800 without I/O | 225 | 158, exactly those with a copy on the missing node. The others resumed within 0.2 s of the last start |
| 100 nodes restart under 1,000 gateways with 6,800 open disks | None recovered in 75 s | All in 18.8 s. The gateways had stopped sweeping too, so this is not the gain of the keepers alone |

A confirmed copy and a confirmed witness do not fail over without the other copy. The confirmed disk can lack its last second of writes, so one
reverted machine and one missing host would lose them.
