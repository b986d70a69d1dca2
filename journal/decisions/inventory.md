# An inventory that spreads by itself

## Problem

Every new disk meant copying `cluster.toml` to every host, and every revocation `credential.toml`. Outdated copies caused several of the worst
bugs of 0.4, and each was answered with another check that refuses to act on them.

## Who chooses a version

| option | outcome |
|---|---|
| Last writer wins per node entry, merged by union | No quorum, but two editors can publish one name or address twice, and the result is a file that no process loads |
| The registrars' rebuild ballot carries the inventory, as first planned | Each edit would seal the name index and so stall creations. Every rebuild, also one from a scan or by an orchestrator of 0.4, would have to carry the value, or lose it |
| A ballot of its own among the registrars | They change by rebuilds, so accepted votes would have to follow them |
| Seven acceptors that each version names | Drains and dead disks wear them down between edits, which can be months apart, so they need their own repair and a step in every drain |
| All nodes of the previous version that answered | Built. An edit is rare and must reach every node anyway, and a quorum of the fleet survives any rack |

So the registrars play no part, unlike in the plan. An edit costs four broadcasts of a few hundred bytes, since ballots carry the difference: whole
inventories would be 400 kB times 8,000 nodes per step.

Listed nodes that have not started yet cannot be voters, or adding 20 nodes to a fleet of 4 would end all edits after the fourth.

A voter can return with an empty or old disk, so quorums share two voters, and a tenth in a large fleet, where one host has eight. The price is
that a fleet of three needs all three.

## What the model and the simulator showed

`inventory_ballots=3` is exhaustive without a violation, and each of four switches finds two successors. A node keeps one vote, so the
first design let it vote on any later version and refuse earlier ones. That is safe, and the model passed it. It is not live: if an
editor learns that a version is chosen, stops before any node stores it, and has already begun the next ballot, those promises have erased the only
votes for that version. A node now votes only while it stores the previous version, and the editor sends that to nodes that lag.

The simulator runs two editors through crashes, blocked links and a lost disk, and checks that no success is lost and no refusal takes effect.
Those random faults did not catch an editor that ignores accepted edits, so a scripted test builds that state.
An editor recognizes its own edit by an id in the version, since another editor can complete its ballot.

## How it reaches processes

| option | outcome |
|---|---|
| A second file beside `cluster.toml` | An edit of the first would be silently ignored |
| Replace the nodes in `cluster.toml` | Built. Reloading, `cluster check` and issued credentials work unchanged, and an edit by hand is the override for a lost quorum |
| Clients poll on a timer | An idle gateway would never be silent |
| Clients ask the node that they are calling, every 15 s | Built. It needs no further connection |
| Nodes compare with random peers | In time every node would have a connection to every other |
| Nodes compare with the holders of location hints | Built. They have those connections already |

Publishing is a step of its own, because `add-node` of 0.4 edits one file, and configuration management that distributes the file would fight
the nodes. Revocations need no such step: a union cannot conflict.

## The join token

A new node needs the root keys. The token is an ordinary tenant credential without volumes, which gives TLS and revocation by name for free, and
a MAC of its name and expiry under the root key. Encoding the expiry in the credential's name alone would have let any API token that issues
credentials obtain the root keys. A single-use token would need a quorum, and a rack is installed with one.

## An edit that a later version replaces

| option | outcome |
|---|---|
| Refuse a publication that changes nothing | The edit is still lost, and `publish` could no longer be repeated |
| Leave an edited file alone, and keep the later version in memory | The file stays outdated for good, and the operator has no current one to edit |
| Merge the edit into the later version | Needs the nodes of the earlier version, which no process keeps |
| Copy an edited file aside, and refuse to publish while the copy exists | Built. A digest in a comment tells an edited file from an outdated one. A key would make 0.5 refuse the file |

An editor that saves between a process's read of the file and its rename, a few milliseconds, still loses the edit: editors take no lock.

## An accepted removal

A later ballot must adopt an accepted edit, since it may be chosen, however long ago its check has passed.

| option | outcome |
|---|---|
| The adopting editor repeats the check, and drops the edit | Two successors of one version (R36) |
| It completes the removal, and adds the node again | Undoes a concurrent `--force` that has reported success, and a kill in between leaves the node removed |
| Every uncordon publishes a version | A fleet of three with a stopped node could uncordon nothing |
| An uncordon publishes one only if a node reports a promise for the next version | Built. Completing only a visible edit is not enough, since a stopped voter can hold the only copy |

An editor without a quorum of answers now asks for no promise, which would block uncordons. An uncordon misses an accepted removal only if a whole
quorum of the voters is unresponsive.

Against a [running removal](../bugs/membership/uncordon_misses_running_removal.md), each command writes first and reads second. The removal gets its
promises, and then checks the cordon. The uncordon ends the cordon, and then looks for a promise. Repeating the whole erasure check inside the ballot
was rejected unbuilt: it takes seconds with a frozen node, so two removals would keep voiding each other's ballots.
