# Open leases that last as long as their connection

## Problem

In 0.4.0, each open disk renewed a lease on three nodes every 2 s. With 8,000 disks that each write every 4 s, those were 60% of
all calls and 12% of 20 Mbit/s links. The renewals were also the only way in which an idle client
[followed its volume](../bugs/nbd/snapshot_reader_undetected_after_drains.md).

## Options

A renewal costs three packets, so a tenth of 0.4.0 is 0.45 packets per disk and second. The figures here are computed for the worst
case, in which no two leases of a client share a node.

| option | packets per disk and second | why not |
|---|---|---|
| Renewals in batches per node | 4.5 | No gain for a gateway with a few disks in a large fleet |
| A lease at the owner only, with keepalives every 15 s | 0.27 | Misses a client that reaches only the witness, and nobody reports a failover |
| A pending long poll, which a check answers and expects back within 6 s | as below | Needs nothing from the transport, but misses a frozen client |
| The connection, with keepalives every 15 s from both ends | 0.8 | Over the target |
| The connection, with keepalives every 24 s from the client and 60 s from the node | 0.35 | Chosen |
| Leases stored on the nodes' disks | the same | A durable write per open, and a client that died with the nodes blocks a deletion for a long grace period |

Fewer packets mean that a client notices a silent reboot later, so a restarted node's wait of 6 s no longer suffices after a power loss.
A wait of 36 s after every restart would be needless after most: when only the process ends, its kernel closes the connections. So the
node reads the host's uptime, and gives no evidence in the first 30 s of it.

## Measurements

100 nodes, 100 gateways and 6,800 open idle disks on loopback, with keepalives and the nodes' own traffic included. Each figure is one run
on a loaded 32-vCPU VM, and the new binaries were built with `-O1`.

| version | cores: nodes; gateways | packets per second |
|---|---|---|
| 0.4.0, two runs | 1.10; 0.70 and 1.04; 0.61 | 33,347 and 30,570 |
| Leases by connection, with keepalives every 15 s | 0.088; 0.037 | 4,611 |
| Also keepalives of 24 and 60 s (06981e03), measured once the connections of the opens had closed | 0.059; 0.017 | 1,484 |

## Costs and limits

- A frozen gateway or mount blocks a restore until it is killed, and a dead host for up to 70 s. Both took 6 s.
- Each gateway thread keeps a connection to every member, as before.
- A client is missed once it has had no connection to any present or former member for 6 s. That includes a client whose
  handshakes take longer than that after all three members have restarted. Writers, mounts and [readers](../bugs/nbd/restarts_forget_frozen_reader.md) have stored records too.

## Wrong guess

A client first paused 100 ms between two long polls, so that a failover's generations would share a reply. Three simulated drains fitted into
that pause, and the client had to search. The pause is 10 ms; under load, the round trip batches the replies anyway.

## A later measurement

`bench/outage idle --nodes 60 --racks 10 --volumes 4000 --generators 20 --link-rate none --data-size 100M --duration 30s --window 130s` has all three kinds of volume and an orchestrator. Each row is one run on a loaded machine.

| version | cores: nodes; gateways; orchestrator | packets per second |
|---|---|---|
| 0.4.0 | 0.372; 0.190; 0.017 | 13,203 |
| 0.5.0 | 0.070; 0.002; 0.034 | 1,315 |

So the packets reach a tenth, and the CPU time 18%, or 13% without the orchestrator. The nodes' share was not profiled. With the default window, while the opens' connections still exist, the ratios were 17% and 23%.

## The profile of an idle fleet

`perf` on that command, with a load average near 100, gave these shares of 0.065 cores on the nodes and 0.035 on the orchestrator.

| cost | share | change |
|---|---|---|
| The orchestrator plans for every volume twice a second | 29% of it | It skips a pass if the last plan was empty, all nodes answer and it has not scanned since |
| A node visits every volume for each status request | 10% of the nodes | It keeps the totals while its store is unchanged |
| The slow-host detector examines hosts, which the machine's load made suspects | About 30% of both | None |
| Waking up for the status request of each second, and answering it | Most of the rest | None. The interval bounds how soon an idle volume's failure is noticed |

Afterwards, both versions ran at the same time on a VM with about 8 of 32 cores busy, with `--window 265s`. 0.5.0 was also built with a recorded profile by then. The gain of each change was not measured by itself.

| version | cores: nodes; gateways; orchestrator | packets per second |
|---|---|---|
| 0.4.0 | 0.447; 0.275; 0.016 | 12,945 |
| `8842bed3` | 0.029; 0.015; 0.007 | 803 |

That is 7% of the CPU time, in one run.
