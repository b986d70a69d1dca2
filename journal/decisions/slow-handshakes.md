# Connections to a host with long queues

## Problem

After a restart of 600 nodes on 100 hosts, [one slow host stayed unreachable for 100 s](../bugs/limits/slow_host_never_finishes_handshakes.md). Two faults show that on one machine, with

`bench/outage starved-restart --nodes 60 --racks 10 --volumes 1000 --kinds block --generators 16 --tenant-iops 150 --data-size 10M --link-rate 1gbit --window 6s --duration 70s`

One is that scenario's queue of 2,000 packets a second towards one host. The other, in a scratch script, let that host's nodes run for about 2 ms in every 400. A scratch build logged each attempt to or from the host.

| abandoned set-ups | packet queue | stopped processes |
|---|---|---|
| By a node's verdict, which repeats after 250 ms for a silent peer | 2,785 | 592 |
| By the orchestrator, at each failed probe | 127 | 126 |
| By the 4 s of a connect, the 10 s of a handshake or the 5 s of idleness: nodes; gateways | About 2,100; 350 | About 1,000; 800 |
| By the server's 5 s | Not counted | At least 189 |
| For comparison: completed | 1,700 | 2,300 |

## Options

| option | judgement |
|---|---|
| Longer timeouts for the calls | Rejected. Callers choose another node when a call fails |
| Fail the calls, and continue the set-up | Chosen: 20 s for TCP's handshake, and 60 s for the node's. Later calls wait for the same set-up |
| Continue a connect only after a late echo | Not built. That evidence takes a round trip, in which the attempt could have succeeded |
| Only the kernel's SYNs in a long connect | Not built. Their pauses reach 8 s, which would delay the end of a partition. Attempts of one SYN run beside it |
| Disconnect only at the first verdict | Not built. It would need the same change in three callers |
| Three echo requests per round trip to a host whose replies are late | Chosen: `EchoPacer` |
| A limit on first attempts | Not built. A failover needs new connections at once |

The wrong guess was that the connections were the whole loop. With them fixed, the tenants failed as before: the slow host's checks of its 54 peers sent 36,000 echo requests in 50 s, the peers sent 13,000, and those filled half of the queue.

## Results

Each row is one run on a loaded machine, with logging. The host's normal rate differs with the placement.

| build | capacity; normal rate, packets a second | SYN attempts | longest queue | longest request | errors |
|---|---|---|---|---|---|
| Before | 2,000; 670 | 8,500 | 11 s | 67 s | 698 |
| | 2,000; 600 | 8,600 | 11 s | 73 s | 481 |
| Set-ups continue | 2,000; 1,030 | 5,400 | 10 s | 63 s | 2,030 |
| Also paced echoes | 2,000; 1,110 | 5,000 | 5.5 s | 33 s | 0 |
| | 2,000; 860 | 5,600 | 6.7 s | 40 s | 0 |
| | 2,000; 840 | 4,600 | 4.0 s | 34 s | 0 |
| Before (53729afb, without logging) | 1,270; 630 | | 25 s | 73 s | 1,097 |
| Both changes | 1,300; 830 | | 25 s, and growing | 73 s | 1,189 |

With stopped processes, about 2,500 abandoned set-ups fell to about 100 without the paced echoes, and the tenants had 400 errors against 463. With both changes, one run had 50. The changes have not run on separate hosts.

## What remains

The last row still collapses. Calls with a fixed timeout are repeated on connections that work, and their replies are discarded: 3,600 catch-ups and 1,200 probes even in a run without errors. TCP's limit of 4 s also
retransmits every segment of a longer queue. A catch-up that waits for its first reply is the next thing to try.

The simulator's transport still ends a set-up at a disconnect, since it does not retransmit.

## Costs

A peer that has sent a hello can stay unauthenticated for 60 s instead of 5 s, within the same limit of 4,096. A handshake whose host loses power after acknowledging the hello lasts until TCP's keepalive, 27 s instead of 10 s.
A node of 0.5 still closes a handshake after 5 s. No format changed.
