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

The p99 was 91 ms in the drain's first 5 s. A drain still waits for a return that has begun, however slow its host is.
