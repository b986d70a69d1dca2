# Every node stores every drain

## Problem

In 0.5.0 a node that answered stored its drain on its own disk, and peers stored only those of unresponsive nodes, inside every status.
So [an erased node lost its cordon](../bugs/membership/erased_node_loses_cordon.md), [ends were evicted](../bugs/membership/cancelled_drain_revives.md),
and a drain handed over no [keeper](../bugs/membership/failover_waits_for_drained_dead_keeper.md),
[recorder](../bugs/membership/failover_waits_for_drained_host.md), [voter](../bugs/membership/drained_nodes_remain_voters.md) or
[dead node's entry](../bugs/operations/disk_replacements_erase_usage_and_audit.md).

## Where the drains are

The sizes are calculated, and not measured.

| option | result |
|---|---|
| All drains in every status | [Rejected before](erasure-decision.md): a rack of 800 nodes adds 32 kB to each of 8,000 statuses a second |
| A table per node with a digest in the status, fetched by every reader | One more round trip for every creation and scan, once any node was drained |
| The same, fetched only if digests differ or a node is unresponsive | Chosen. With equal digests, each answering node's own entry is in its status |

A status keeps the part that 0.5 reads. The new states count as ends there, so an orchestrator of 0.5 neither spreads nor supersedes them.
That was wrong for an erased node: commands and orchestrators of 0.5 kept choosing it, and the members refused. A disk that finds its drain
confirmed without having the intent now turns it into a requested one, which every status lists until the rebalance.

A node writes its own `confirmed` entry together with its intent, and a `cancelled` one when that is cleared. A command that wrote the
entry afterwards could revive a drain that was cancelled in between. The entry joins the digest only when it is sent to all nodes, by an
orchestrator or at the drain's end: otherwise a draining rack has 800 digests, and a scan would fetch 800 tables.

An unresponsive node still needs a `requested` drain, since a confirmed one does not say that it has finished.

## What the simulator found

Its new check, that an erased node gains no role until the next rebalance, failed in 10 of about 250 runs. Operators with views from before
the drain claimed names on the new disk, or moved copies there, before or although it had fetched its drain. Now each member of a claim,
and an owner before its handoff, consult their own tables. The other runs had nodes of an earlier version, which store no confirmed drain.

Taking the own drain for a cordon was tried and undone: the destination of a move then never requests the handoff that aborts it.

The comparison of the tables first had a request of its own, which broke the limit on idle nodes' requests. The digest now travels with
that of the revocations. An owner also used to allow a handoff if it stored the destination's drain itself, since the drain had then seen
the move. That no longer follows once drains spread between nodes.

## Keepers

| option | result |
|---|---|
| Refuse a drain while an absent node may need its nodes as keepers | Nobody knows that node's keepers, so any dead node would block every large drain |
| A drained keeper counts as storing every position | Unsound: it returns and confirms an older disk (the model's `drained_keeper_confirms`) |
| The same, and it confirms nothing while it is draining | Unsound after an uncordon (`uncordoned_keeper_confirms`) |
| Each drain that a keeper stores starts an epoch, and it confirms only in the epoch in which it was chosen | Chosen |
| The same for a keeper that is dead during its drain | Unsound, since it has stored nothing (`releases_unresponsive_keeper`). The drain waits until the running nodes have replaced it |

A released keeper still gets the positions while it answers, because its refutation shows a rollback and its silence does not.

A node that is down while seven of its nine keepers die cannot fail over, drained or not. No rule can change that: a dead keeper looks like one behind
a partition, which still confirms the node's old disk (`releases_unresponsive_keeper`). So the drain
[does not end](../bugs/membership/drain_ends_while_absent_node_needs_keepers.md) then. Unlike the first option, that counts only dead hosts, and at most two per rack.

## Entries

Every node copies all its entries again. Selecting the groups whose candidates include the drained node would miss the entries that were
stored under an earlier inventory.

## Voters

A drain publishes a version only if that lowers the quorum. Of four voters, three are needed with or without the drained one, and
removing it would leave no tolerance once it serves again.

## Cost

Eight nodes with 16 empty disks, on a machine with a load average of about 80. The versions ran alternately, three times each.

| command | before, ms | after, ms |
|---|---|---|
| Drain of a running node | 54, 55, 84 | 97, 80, 126 |
| Drain of a dead node | 107, 83, 99 | 125, 120, 115 |
| `status`, afterwards | 22, 14, 26 | 16, 17, 14 |
| `volume create`, afterwards | 29, 27, 34 | 32, 25, 30 |

The broadcast was not measured in a large fleet.
