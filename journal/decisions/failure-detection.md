# Telling a congested link from a failed node

## Problem

Scenario S2 had 70 false failovers with 600 nodes on 100 machines, where six nodes shared a link of 5 Mbit/s. A real failure
must end within 3 s, so a longer timeout was not available.

## Isolating the cause

A scratch build logged every frame, connection and verdict with its time. The reduced S2 keeps the load per link: 120 nodes,
160 moves and 8 tenants, with six nodes per link. Locally that is `--nodes-per-link 6`.

| links | false failovers | verdicts |
|---|---|---|
| local, 5 Mbit/s, FIFO of 16 frames | 0 | 1,019 probes answered |
| local, 2 Mbit/s | 2 | 5,024 probes answered, 2 timed out |
| 20 machines, 5 Mbit/s | 1 during the drain, 2 in the whole run | about 4,200 probes answered, 2 timed out |

Every one came from a probe's timeout, and none from a ballot's. Datagrams sent beside slow probes on the 20 machines showed
why: a round trip took 150 to 300 ms at the median and 462 ms at most, and 5 to 19% were lost. One round trip fits the 1.75 s
easily. But a TCP probe waits behind the connection's lost packets, each repair costs a timeout of more than a round trip,
the timeouts double, and the two fallback connections need a handshake first. Even with shorter timeouts (below), the slowest
probe on a healthy node took 2.0 s, while no silence between datagrams exceeded 0.75 s.

## Wrong guess: control traffic

Bytes per node of the draining rack, both directions, in kB/s, with 104 bytes of headers per message and 1,500 per handshake:

| traffic | S2, 5 Mbit/s for six nodes | `bench/drain`, 20 nodes at 50 Mbit/s |
|---|---|---|
| fragments and their requests | 61 | 7,177 |
| handshakes, in S2 mostly those of the restarted commands | 8.7 | 5.0 |
| scans and their confirmations | 5.5 | 19.5 |
| subscriptions | 2.0 | 2.4 |
| probes, including those for the source's limits | 2.3 | 3.1 |
| votes and announcements | 2.2 | 4.9 |
| all control traffic | 23 | 38 |

With 100 nodes and 800 copies (10 Mbit/s, after the changes below), control traffic was 66 kB/s at a node of the rack and 50 kB/s
at another, which is 2 to 3% of that link. Scans and their confirmations, the benchmark's own included, were 30 and 35 kB/s of it.

The moves' periodic requests are 2% of a node's share of the link in S2, and 0.04% in the drain. They do not fill the queue.
Tenants' bursts, the six pacers that do not know of each other, and the commands' handshakes share it. The probe of the source
was still folded into the subscription wherever the owner is the source. One probe per pair of nodes was not built: in a
large fleet, two moves seldom have the same source and destination.

## Options

| option | result |
|---|---|
| Count any received byte as life | Not built. A pair of nodes often has one volume, so nothing else flows between them. |
| Let a witness that hears the accused node refuse | Not built. A partition between the two copies would then never end in a failover, or only after a longer timeout. |
| Shorter TCP timeouts: 20 ms instead of 200 at least, 1 s at most, a second SYN after 100 ms | Kept, for its effect on latency ([handoff-interruption.md](handoff-interruption.md)). Not enough alone, and it needs Linux 6.15. It raised the retransmissions of the rack's machines by 50 to 90%. |
| UDP echoes that restart the timeout | Chosen. Each of about 22 datagrams is an independent attempt, and a frozen, partitioned or unpowered node answers none, so detection takes as long as before. |

An echo says only that an event loop runs at that address. The boot id and the state of the log still come from the TCP probe,
which gets 20 s. A network that passes UDP but no TCP therefore fails over after 20 s, and one that blocks UDP behaves as before.

S2 on 100 machines then had no failover in two runs. In the traced one, probes of healthy nodes took up to 3.2 s on the ten
machines that I examined, and the longest silence between echoes on any machine was 1.15 s of the allowed 1.75 s. A queue that
alone holds a packet for longer than that would still look like a failure.

Phase 1 of a recovery ballot had a second timeout of 2 s, after which it rotated the other copy out. It now waits for the
same verdict. No trace showed that path, but the simulated test with delayed connections covers it.

## An overloaded machine

Creating 100,000 volumes on 1,000 nodes that share 8 cores and one disk made some of them fail over: 137 and 133 volumes,
against 784 and 523 at 8c7a3bb in alternating runs. In one run's logs they came from eight nodes, in two bursts of a few seconds.

The guess was that a node got no CPU for 1.75 s, and the plan was to answer echoes from a second thread. A log of the verdicts
refuted it: all 195 and 254 of two runs were for a stalled log, the longest for 4.3 s, and none was for silence. Those volumes
had no client, so their failovers gained nothing. The limit is now 10 s unless a client waits, and then still 3 s. The next
run had 75 probes that saw a stall above 3 s, and no failover. Raising the limit for all would have made tenants wait that long
for a disk that has really hung.

## Idle connections

An idle node with 300 roles held 781 connections and 27.4 MiB, because each was kept for two minutes. Most had carried only a
creation's few messages. A fixed short timeout would reconnect to every mirror at each of the orchestrator's scans, 30 s apart,
and before most writes of a quiet volume. So the timeout is twice the time for which the path has been in use, between 5 s and
2 minutes, and that time survives a reconnection.

With 1,000 nodes that left 35 sockets at the median and 24.0 MiB at most. The cost is a scan after a pause: its confirmations
open 100,000 connections, which took 5.9 and 6.1 s against 3.0 to 3.8 s with all nodes on one 8-core machine. Before, the same
cost arose after two idle minutes. With an orchestrator running, an idle node exchanges 2.1 kB/s, against 2.0 before (100 nodes
with 300 roles each): the scans keep those connections open.

## Scans without those connections

The confirmation that an owner fetched from its mirror is also in the mirror's own scan report. If both report the same
generation as started and unsealed, in their listed boots, the owner was authoritative at the earlier of the two reports. A full
scan now uses that, and asks only the remaining owners, while it waits for the silent nodes. The first scan of 1,000 nodes fell
from 6.5 to 7.2 s to 3.5 s. The price: a volume with no I/O, whose copies reach the scan but not each other, is listed as
attached and no longer as degraded. `fhv volume show` still makes the owner ask.

With 50 nodes frozen the scan did not get faster: 4.1 to 5.0 s, against 4.0 to 5.0 s on the same VMs. Overlapping the query for
archived records with the owners' confirmations gave 4.4 to 4.8 s, and was not kept.

## A third node

In 0.4.0 one observer decided alone. An owner that was cut off for 2 s sealed, and could replace a healthy mirror when it came back.

| option | result |
|---|---|
| Ask a random node | Not built. It needs a new connection at the worst time |
| Ask the volume's witness | Chosen. The failover needs that connection next. If the witness is silent too, no failover can succeed, so waiting 20 s costs nothing. That is the observer's check of its own health |
| Postpone the verdict whenever the witness hears the peer | Not built. A partition between the two copies must fail over within 2.5 s (`EchoesDoNotDelayTheFailoverAcrossAOneWayPartition`) |
| Postpone it, to 5 s, only if one of the witness's two paths loses or delays echoes | Chosen. If both are healthy, neither host's link is congested |
| Wait longer while hosts of many racks are silent | Not built. No run below needed it |

A witness of 0.4.0 answers `unsupported`, which counts as a confirmation.

## A starved fleet

60 nodes with 4,500 volumes under load shared one CPU with 400 busy loops, and got a seventh of it. The machine had other load, and each row
is one run. The later builds also have the clients' and the transport's changes of the same time.

| build | starved for | generations |
|---|---|---|
| 0.4.0 | 40 s | 4,724 |
| Resumed streams, the witness's confirmation, and echoes from a thread | 48 s | 2,919 |
| Also, the limits of 30 s count only the time in which the observer runs and small probes are answered | 48 s | 3,314 |
| Also, a refusal that took over 50 ms counts only if the peer answers no echo | 39 s | 469 |
| Also, a log may stall for 20 times the duration of the probe beyond its limit | 38 s | 0 |
| The same | 68 s | 4, all over 30 s after the starvation, when the nodes got more CPUs. Their cause was not recorded |

The third row was a wrong guess. A log of the verdicts' reasons, which now stays, showed what was left in the fourth: a sync needs several
turns of two threads, so a node that waits for a CPU reports a stalled log. That had been the cause in "An overloaded machine" too.

The echo thread asks for a time slice of 0.1 ms, so that it preempts other threads on Linux 6.12 and later. A hung event loop must still
fail over. A time limit alone cannot tell it from a starved one, so the thread posts a heartbeat, and stops answering if that is 250 ms
overdue while the loop's thread is blocked or has used that much CPU time.

## A busy observer

Counting the 1.75 s in ticks protects against an observer that was frozen. But when a rack's failovers saturate the CPUs, each tick of 50 ms
takes longer, and so does every later verdict. Up to four ticks now count per wake-up, since the witness must agree anyway. With 120 nodes
on nine CPUs, the longest request was 7.5 s in one run before, and 5.1 and 7.4 s after this and the changes in [admission.md](admission.md),
so those runs prove no gain. `OwnerThatWakesUpLateStillReplacesAFrozenMirrorInTime` covers it.

## A silent rack

On 100 hosts, the p99 of a dead rack's volumes stayed at 2.2 s throughout the outage. Most pairs of nodes share one volume, so the first request
to each waited for a verdict of its own.

| option | result |
|---|---|
| Share verdicts among a host's nodes, or take one from the witness | Not built. It needs a message, and one node's wrong verdict would spread |
| Check the rack's other nodes as soon as one has been silent for 0.5 s | Not built. Under even load, the failovers of 2.3 s would all start in one instant |
| Keep each verdict in its volumes, and fail over at a client's first report | Built and replaced. A verdict could be 5 s out of date, and ended with the generation |
| Check the rack within 4 s of a verdict, remember the silent nodes, and confirm with 0.25 s of echoes | Chosen. From 12 s after the fault, that p99 was 0.7 s |
| Also fail the idle volumes over after 12 s | Chosen. [They otherwise depend on the rack when it returns](restart-order.md). The cost: after 60 s they are backfilled, whereas the orchestrator alone waits 180 s |

The simulator showed a write of 4.1 s that needed two verdicts. Its owner froze after its vote for a move of the mirror. The old mirror's verdict
only completed that move, and the new mirror began its own check afterwards. A prepared destination now checks the owner once the handoff is 0.4 s late.

## A saturated peer

Filling 100 hosts at full speed saturated the slowest, and gave two kinds of false verdict.

| verdict | cause | change |
|---|---|---|
| By a saturated node, after 60 to 80 s, although the peer answered every echo | The probe had used its four attempts, so none was outstanding when the overload ended | An echo restarts such a probe |
| Against a saturated node, after 2 to 13 s | Its echoes had a gap of 1.75 s | The gap may be 5 s once the probe has waited for 1.75 s beside echoes |

A host whose packets queue for 1.75 s from the start still looks dead, and the limit of 3 s allows no longer wait. With both changes, the fill and the read-back of
2,000 nodes still logged about 1,100 such verdicts. The drain and the outage between them logged none. [saturated-hosts.md](saturated-hosts.md) has their cause and the remedy.
