# Slow hosts

## Problem

Version 0.4.0 knew only live and dead nodes. With 50 ms added to one node's disk, the p99 of its volumes' writes rose from 7 to 101 ms, and with 10% packet
loss to 683 ms. A link at a 25th of its rate gave 20 s during a drain. The node stayed `active` and gained copies. A move to a disk with 10 ms of added delay
raised a healthy volume's p99 from 1.3 to 713 ms, since writers waited for the destination's syncs.

## Who decides

| option | verdict |
|---|---|
| Swap owner and mirror | Not built. Both copies log every write, and the measured latencies were the same in both roles |
| Each copy fails over from a slow partner | Not built. One node cannot tell its own slow link from its partner's, nor count how many hosts are given up at once |
| The orchestrator compares the latencies in the statuses | Only selects the suspects. The partners of a slow host and the hosts of a busy tenant show high latencies too |
| **The orchestrator measures a suspect beside random peers** | Chosen. A healthy fleet costs no message, and the measurement names the cause |

The mark is part of the node's intent, so it outlasts the orchestrator and a restart. A marked node uses the failovers of a maintenance, so the model needs no new step.
It gets only the usual grace period, since its disk may be failing.

## Slow or busy

A busy resource has a long queue, like a slow one, so each cause needs a second figure. For a link that is its rate: the traffic plus a burst beside it. For a disk
or a CPU it is the load, against the node's own usual one and against its peers'. The load excuses a delay only if it exceeds both, since otherwise the busiest hosts
of an uneven fleet could never be marked.

**Limit:** A load that grows by under a quarter in about 5 s, until it saturates a disk, looks like a disk that slows down. That host is marked, and its copies
spread over their witnesses. The mark does not follow the tenant, since the load of its next host has risen at once, and at most one host in 33 has a mark.

## Noise

The first version marked every confirmed finding. On one machine neither a tenant that offered 5 Gbit/s nor a fleet with slow links, CPUs or packet loss everywhere marked a host, with one run each.
On 100 separate VMs with 2 vCPUs, 6 nodes each and 46,270 volumes, it marked a host about every 15 s without any injected fault: durable writes of 4 to 25 ms, CPU waits of 25 to 96%, and links
at a fifth to a thirtieth. Most marks ended after the least period. That cost about 8,000 failovers in 6 minutes, and left up to 711 volumes with one complete copy. One mark came 2 s before a rack failed,
and its volumes then stalled for 11 s.

The wrong guess was that four rounds separate a fault from contention. Contention for a CPU lasts longer, and also distorts the measurements of the disk and the link. A mark now needs harm, a gross
measurement on a host with free CPU time, or a minute. A second kind of mark that only keeps new copies away was not built: it would flap as often, and abort a drain's moves.

A host that runs for 10 of every 200 ms and only owns its volumes was missed with 6 of 40 seeds. Its own measurements cover only the time in which it runs, and the status
poll, at exactly a second, always arrived then. The poll's interval is now 971 ms.

## Idle volumes on a starved host

In the [run with 4,000 nodes](full-size-run.md), a dozen hosts lost over half of their CPUs for a while, and their marks failed over about 13,000 volumes, most of which had under one request in 20 s.

| option | verdict |
|---|---|
| Mark a starved host later | Not built. Its busy volumes must leave within 10 s |
| Fail over the volumes above a request rate | Not built. It needs a threshold, and those below it stay slow |
| **A volume leaves at its next request, or after a minute** | Chosen, for the cause `cpu` only. A volume waits for the host once after the mark, and an idle one keeps two current copies |

A slow disk may be failing, and a slow link seldom recovers within a minute, so those marks still move every volume. The gain was not measured at that size. The cost is one slow request per idle volume. Three runs of
`slow-host --fault cpu` then had a p99 of 1.3, 1.3 and 4.9 times that before. Those first requests may explain the last, but the hypervisor also withheld 32 vCPU seconds in it.

## A third of the CPU time

`bench/outage slow-host --fault cpu --nodes 20 --racks 5 --nodes-per-link 2 --volumes 300 --data-size 200M --tenant-iops 400 --generators 2 --link-rate 200mbit`, with `RUNNING_FRACTION` changed to a half. One run each, on a loaded VM:

| build; pauses; duration | marks | named after | p99 in ms: before; in the first 10 s; afterwards | two complete copies after a failover: median; longest |
|---|---|---|---|---|
| 53729afb; 66 ms; 160 s | 1 | 72 s, as a mild fault | 21; 73; 73, of which a minute preceded the mark | 1.03; 1.50 s |
| With [the immediate backfill](../bugs/limits/restarted_owner_waits_for_slow_merge.md); 200 ms; 110 s | 1 | 6.2 s | 22; 205; 24 | 0.04; 0.41 s |

So the length of the pauses decides whether such a host is named in seconds or after a minute. In the first run, the median request took 22 ms, and a mark at once needs 50.

## A slow destination

A destination now acknowledges forwarded mutations before it syncs them, which is safe because only `prepare` makes it count (R4). Once its disk is 8 MiB or 1 s
behind, it suspends the stream and pulls the changes later. The fourth time it slows the writers down instead, since the move would otherwise never end.
An idle slow disk reveals itself only through the move, which can finish before the verdict. So a drain's destination whose syncs take 9 ms and four times one volume's commit
latency postpones all its handoffs for up to 10 s, once in 10 minutes.

## Results

The first version named the host after 4.2 to 8.0 s, and the p99 afterwards was 0.54 to 2.03 times that before. [performance.md](../../docs/performance.md) has the present figures.

**A rack's drain with a slow destination misses the target of twice the p99 before.** With 10 ms added, two runs gave 3.4 and 2.7 times, and with 50 ms one gave 2.5. Alternating runs with a healthy destination gave 4.9 and 2.3
times, so the floor is the drain itself, which fills the links. With 10 ms, four volumes were still handed to the slow host before its first wait began, and left it at the mark. The drain took 6.2 to 8.4 s
instead of 1.7 s, which is the wait for the verdict.

Three later pairs of runs, at a load average of 120 to 180 on 32 cores, alternated a delay of 10 ms with one of 1 µs. The ratios were 19.8, 13.7 and 11.8 with the slow disk, and 9.9, 21.0 and 10.7 without.
So the slow disk's own part is again below the drain's noise, and nothing was changed for it. That load also delayed the mark to 42.5, 10.1 and 9.0 s.

An idle VM then separated the two. With four clusters at once, seeds 341 to 343, and the p99 in ms of the moved volumes before and during the drain:

| delay | all moved volumes | those with the slow destination; the others | handed to it, of those seeded there |
|---|---|---|---|
| None | 4.3, 4.2, 3.6; 34, 49, 28 | | all |
| 10 ms, compared with the last commit | 3.9, 3.8, 3.3; 22, 29, 19 | 28, 36, 21; 21, 27, 19 | 5 of 8, 3 of 10, 3 of 7 |
| 10 ms, compared with the shortest commit | 5.8, 3.9, 4.4; 27, 28, 17 | 30, 27, 17; 26, 28, 17 | 2 of 9, 1 of 12, 1 of 10 |
| 50 ms, the same | 7.2, 4.1, 5.3; 32, 31, 19 | 31, 29, 52; 32, 32, 19 | 0 of 8, 1 of 8, 2 of 9 |

So a rack's drain, which fills every link, raises the p99 as much without the slow disk, and the volumes that go there mostly fare like the others. The value of 52 had a verdict after 10.3 s, which outlasted the wait.
The drain's load had raised the last commit's time, and so the limit for a suspicious disk; the shortest one is used now. The handoffs that remain are probably of volumes without a write since their last move, which have no such time.
The 713 ms of the problem were of one busy volume's move. `slow-move` repeats that, and meets the target.

With the faster drains of commit ef5fdb04, and eight clusters at once, all moved volumes had 10, 7 and 9 ms before, and 19, 13 and 14 ms during the drain. Those with the slow destination had 30, 15 and 15 ms, and two to four were handed to it.

**In two of three runs of `slow-host --fault link --drain` at that commit, no mark appeared within 16 s,** although the host lost all its copies and the p99 recovered. The wrong guess was that a link without
tenants has no queue, which ends the suspicion. Those runs kept no logs. A run with `--data-size 3G` and seed 353 had the same symptoms, and its logs showed that the fault injection had
[blocked the link completely](../bugs/operations/throttle_blocks_busy_link.md). The host was therefore unresponsive, not slow, and the detector is unchanged.

After that fix, seeds 351 to 353 named the host after 8.5, 3.8 and 6.6 s, at a load average of about 70 on 32 cores and with debug logs. The p99 went from 60, 320 and 1,032 ms to 423, 289 and 100 ms, so that load dominates the ratios.
Two runs with `--data-size 3G` at a load average near 100, with a p99 of 14 s before the fault, took 11.0 and 87.7 s. In the latter the host waited for a CPU 9 to 91% of the time. Why that delayed the mark was not
established. No run on an idle machine followed the fix.
On that loaded machine, whose disk other jobs shared, the test of a slow link once named the right host with the cause `disk`. It kept no logs, and one further run each before and after the fix named `link`.

The wait first began at 4 ms and applied only to volumes that had been written in their generation, which let six through. Since a disk under 9 ms is not marked within the wait, that only delayed the drain.
