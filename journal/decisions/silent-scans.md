# Silence is not absence

## Problem

During a drain of 1,000 nodes on one overloaded machine, three scans listed no copy in the rack. No output was kept. The
benchmark counted the listed volumes that had a member there, so two kinds of scan would have read as an empty rack.

| cause | reproduced |
|---|---|
| The scan's 2.5 s were wall time. A process that got no CPU for that long found its handshakes unfinished, marked every node silent, printed `"volumes": []` and exited 0. | Yes, with four healthy nodes: stop `fhv scan` for 6 s after it has connected. |
| All replies are late together, as behind a full link. The extension while replies arrive never begins. | The simulated test holds every reply of 200 nodes back for 3 s. |
| An `unknown` volume has null members. | By reading the benchmark. |

Which of these occurred at 1,000 nodes cannot be told any more; the first needs no fault of any node.

## Decisions

A scan that notices a stall of half its timeout asks the silent nodes again. Extending the deadline would not do: the
server closes a connection that has not authenticated in 5 s. While most nodes are silent it waits 20 ms for each node of the
fleet. A timeout that always grew with the fleet would have cost every scan with 5% silent nodes its 5 s target.

The document says whether it is `complete`, and a scan without any answer fails. Failing whenever the list may be incomplete
was rejected: with 5% of a large fleet silent it always may be.

## When silent nodes may be erased

The old verdict assumed that members span as many racks as exist. A cluster that grew from one rack, with no orchestrator
since, refutes that: the drain of its dead first rack exited 0.

| rule for three or more silent hosts | result |
|---|---|
| Always fail | Exact, but the drain of a dead rack could never succeed. |
| Succeed if some visible volume had a member there | A guess, which one new volume defeats. |
| Succeed if they share a rack and every other node is audited, where an audit now needs records in two racks | Chosen. A new node is unaudited until each older volume has a record outside its rack. |

The first version let an orchestrator that started after the rack's death audit the new nodes, since it saw no such
volume. An audit during that outage now needs an audited node in another rack.

Changing the racks of running nodes in `cluster.toml` does not reset their audit. A volume that is `unknown` also fails the
drain of a silent node, since its successor may be there.
