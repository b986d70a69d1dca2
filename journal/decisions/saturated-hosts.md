# False verdicts on saturated hosts

## Problem

When all tenants filled their volumes at once, 2,000 nodes on 100 hosts logged about 1,100 verdicts against running nodes. The guess was that a saturated host
queues every packet for over 1.75 s.

## The trace

40 hosts of 4 vCPUs had 20 nodes and 1,250 volumes each. Each host logged its CPU times, its retransmissions, and ten ICMP round trips a second to one idle machine. The fill took
55 s, with all CPUs busy, and caused 3,023 verdicts. 99.8% were against three hosts.

| host | verdicts | silent for | ICMP round trip meanwhile | before the silence |
|---|---|---|---|---|
| A | 2,126 | About 8 s, and again for shorter times | At most 0.6 s | The hypervisor stole 40 to 75% of its CPUs. A process at nice -15 stalled for 2 s |
| B | 640 | 5 s, to most hosts | 5 to 70 ms | 20 s without idle time, and 300 to 850 retransmissions a second |
| C | 251 | 4 s, to about half of the hosts | At most 0.2 s | The same |

So the guess was wrong. No queue grew gradually: single paths through the tunnel stopped for seconds, or the host's threads did. Round trips gave no warning, and
during the silence nothing distinguishes such a host from one that has lost power. But each had been saturated for at least 8 s. Under the tenants' normal load, a host
retransmitted under 30 segments a second.

The verdicts were expensive. Host A lost 2,200 roles, took them back at two a second, and so held up a later drain.

## Options

| option | judgement |
|---|---|
| A longer timeout for all | Misses the 3 s of every real failure |
| Lengthen it after slow echoes | The round trips of B gave no warning, and most pairs of nodes share one volume and have no history |
| Lengthen it on an observer with many false suspicions (Lifeguard) | One sick host would slow the verdicts of all its peers on a dead rack |
| Ask more third nodes | Finds B and C alive but not A, and multiplies the echoes of a rack's loss |
| Count a TCP acknowledgement as life | The kernel of a frozen process sends those too |
| A saturated host announces that in advance, and may then be silent for longer | Chosen, with 3.5 s. [10 s caused errors](#results) |

The announcement needs both busy CPUs and retransmissions. A computation beside the nodes causes only the first, and a dead rack only the second. It is one datagram per peer every
4 s, which is 600 a second from such a host, against the 80,000 packets that it handles.

A rack can also fail at peak load. So the longer limit holds only while another host of the rack answers echoes. The cost is that a saturated host that loses power alone, or
a process that freezes on it, fails over after 4 s instead of 2.2 s. A crash is still refused at once.

## A host that never recovered

In the [second run with 4,000 nodes](full-size-run.md#the-second-run), the hypervisor took half of one host's CPUs, and that host did not recover in the remaining five minutes. Its round trip grew
by half a second every second, to over 100 s. It retransmitted 10,000 to 34,000 segments and attempted 1,100 to 7,400 connections a second. A second host entered that state during the read-back. The
gateways on those two had the run's only errors. The short silences above had 3,000 to 7,000 retransmissions a second, and are probably the same loop.

| cause | change |
|---|---|
| TCP's backoff was limited to 1 s, so each of 15,000 stalled connections sent a segment every second, and so did its other end | The limit is 4 s. A connection can take that long to resume after a partition; kernels before 6.15 have no limit at all |
| Each of the host's 32 processes could repeat 256 connection attempts at once | 16 while the host is saturated |
| Each stalled connection tested its path with a new one | Not while the host is saturated |

A limit that only a saturated host raises was not built: the other ends, which are not saturated, send half of the retransmissions.

This did not end the collapse. In the third run, one host lost three quarters of its CPUs for good. It retransmitted 7,000 to 21,000 segments and attempted 200 to 900 connections a second, and its round trip
still reached 58 s. Whether one vCPU could have carried its normal load is not known.

## The loop, on one machine

`bench/outage starved-host --nodes 42 --racks 7 --volumes 3000 --kinds block --generators 24 --tenant-iops 40 --data-size 10M --link-rate 1gbit --window 30s` gives one host a queue that passes a fixed number
of packets a second and holds 130,000. It passes half of the normal traffic for 30 s, and then a multiple of it. That reproduced the collapse, with the same growth of the round trip.

The limits above had missed the larger half of the loop, which is the peers'. One keepalive that is 3 s late closes an idle connection. Its lease then reconnects every 6 s or so, with four SYNs, and a reset for each late SYN-ACK.
No attempt can succeed while the round trip exceeds 2.5 s, so a connection that cost one packet in 24 s costs over one a second for good.

| option | judgement |
|---|---|
| One lookup client per process | Not built. It saves 48 connections of a gateway, which close when idle. The 15,000 belong to leases and copies, and with 4,000 nodes hardly two of a gateway's go to one node |
| More tolerant keepalives | Not built. A client must notice a reboot within 30 s, and it would only delay the loop |
| A longer backoff after any timeout | Not built. It delays every return from a partition or a power loss, whose attempts cost nobody anything |
| No attempts to a host whose echo reply is over 2 s late, until one is prompt | Built and replaced ([below](#stalled-disks-on-100-hosts)). A late reply is evidence of a queue, and costs two packets |
| The same only after replies over 4 s late for 10 s, and no completed handshake | Chosen: `CongestionGate` |

Each row is one run on a loaded machine. The normal rate, 370 to 530 packets a second, differs with the placement.

| build | capacity: over the normal rate; packets a second | arrivals at the end, over the normal rate | the queue |
|---|---|---|---|
| Without the gate | 3; 1,120 | 3.3 | 102 s after 2 minutes, and growing |
| | 3; 1,250 | 3.3 | Full, with 106 s, after 3 minutes |
| | 3.5; 1,520 | 2.8 | 67 s after 4 minutes, down from 79 |
| The first gate | 3; 1,540 | 2.5, as the leases reconnect | Empty after 2 minutes |
| | 3; 1,590 | 0.4 | Empty after 100 s, and for the next 80 |
| | 2.2; 870 | 0.6 | 16 s after 4 minutes, down from 110 |
| The final gate | 3; 1,510 | 0.4 | Empty after 3 minutes, down from 65 |

Six nodes share each gate here. With 4,000 nodes most connections have their own, and a closed gate then sends a request every 15 s, against a keepalive every 24 s.

The gate closes one round trip and 10 s after the first repeated attempt, so the queue still grows for that long. The gateways of such a host fail their requests if it lasts longer than their retry timeout.

## Stalled disks on 100 hosts

With the first gate, a fill of 700 GiB at full speed saturated many hosts at once. Twelve of them logged 251 false verdicts, and four disks stalled for over 60 s and lost their NBD connections. The same fill had had no error on
an earlier build, on other machines. Three of the four had a second failover, one of them before its backfill had ended, and the mirror of the fourth left a stream unanswered for 30 s.

The cause was not found. That gate did not log, and one stall of 2 s closed it, so it may have delayed those connections. The final one closes only on attempts that cannot succeed, and logs that.

The simulator later showed such stalls. On 18 hosts whose links of 2 MB/s the tenants kept full, five fell silent in turn for 4 to 8 s. A second failover before the backfill's end made a superseded copy the owner, and its merge of
ten writes took 65 s on those links. The owner that it had replaced was back after 2 s, and [now takes over again](../bugs/limits/restarted_owner_waits_for_slow_merge.md). With six seeds:

| build | longest write | writes that failed after 60 s | failovers |
|---|---|---|---|
| Before | 65 to 67 s | 1 to 4 in each run | 158 to 202 |
| With that takeover, and [no failover of idle volumes](../bugs/failure-detection/silence_fails_over_idle_volumes.md) | 15 to 30 s | 0 | 145 to 198 |

Nearly every volume had a request during a silence, so the second change gains little here. That the stalls on 100 hosts had this cause is inferred from their second failovers.

## The question of the paced announcements

The [third run with 4,000 nodes](full-size-run.md#the-third-run) still had 15,807 false verdicts in its fill, most after 1.75 s. A node paused for 2 ms between two announcements, and on a starved host each pause
lasts a pass of the event loop. Do announcements without pauses arrive in time? 40 hosts suffice if busy loops starve three of them, and both builds can then run on the same hosts.

## Results

100 busy loops ran on three of the 40 hosts during the fill, which left their nodes a few percent of the CPUs. No orchestrator ran, so no host was marked as slow. Each row is one run.

| build | verdicts within 9 s | later ones, mostly for a probe that was unanswered for 20 s | failed `fhv key create`, which waits for 10 s |
|---|---|---|---|
| Paced announcements, limit 10 s | About 3,500 | About 1,700 | 1 |
| No pauses, and a third of the echo requests to a saturated peer | 187 | 1,813 | 5 |

The echo requests were thinned because a starved host of the third run had dropped 240,000 datagrams from full sockets.

The wrong guess was that fewer failovers are simply better. A failover away from such a host is what its tenants need, and a client without a retry timeout waits for only 5 s. So the limit is 3.5 s, the longest
with which a real failure of a saturated host causes no error. A host that is silent for longer still loses its roles.

## The question of the final limits

No run above had the limit of 3.5 s, and the starved hosts hid the effect of the postponed returns. What do they give in the whole scenario on the 40 hosts of the first trace?

One run, on quiet hosts: the hypervisor took 2% of the median host's CPUs and at most 15%, against 60% in the first trace. So the hosts may explain part of each gain.

| measure | first trace | final limits |
|---|---|---|
| False verdicts in the fill | 3,023 | 1,013. All but two were against one host, and 99% came after 3 s or more |
| False verdicts in the drain and the read-back | About 290 | 0 |
| Longest request to the failed rack's volumes: outage; return | 5.0 s; 1.9 s | 2.4 s; 0.7 s |
| Unrelated p99: before; outage; return | About 250 ms in each | 42; 44; 52 ms |
| Drain of 7,600 volumes | Unfinished after 5 min, behind returns to host A | 143 s |
| Errors; wrong blocks | 0; 0 | 0; 0 in 20 GiB |

The p99 was 91 ms in the drain's first 5 s. [role-returns.md](role-returns.md) has the later changes to the returns.
