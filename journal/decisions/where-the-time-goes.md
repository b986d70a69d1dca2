# Where the time of a drain goes on 100 hosts

## The question

No drain on separate hosts has been compared with its roofline: the earlier ones moved about 12 GiB over links of unknown rate. With 600 nodes on 100 hosts, 46,270 volumes and
enough data for a minute at the links' limit, how far is the drain from that limit, and what do the hosts do meanwhile? One machine cannot tell, since its CPUs carry all the links and
end the drain first. The requirements name 100 hosts for the ratio of 1.3, so no smaller cluster answers it. Six hosts suffice to measure one link and one disk beforehand.

## The hardware, and how the limit is counted

100 VMs of 4 vCPUs with six nodes each, in 20 racks, and one of 8 vCPUs for the command and an orchestrator. Their processors differ, and their traffic passes through a tunnel with a round trip of 2 to 3 ms.
With all hosts sending and receiving at once, plain TCP delivered 1.4 to 4.4 Gbit/s to each (median 2.9). One disk wrote 1.3 GB/s and read 3.1. The links were therefore capped, by FIFO queues in each direction, at rates that every host sustains.

The fleet had 40,000 disks, 6,000 trees and 270 buckets with 712 GiB of incompressible data. Its tenants ran on 95 hosts, and sent 6,000 requests a second, of which a tenth of the volumes got 81%.

    limit = bytes in the rack / the sum over the receiving hosts of (the cap - what the host received from tenants in the 10 s before the drain)

`bench/outage-hosts timeline` computes the tables from the moves' log lines and from samples of each machine. Each column is one drain.

## The first table

The code of b8a1312f. The two drains followed each other on one fleet. Both racks were erased afterwards, and every byte was read back, with no error and no wrong block.

| | 130 Mbit/s | 1 Gbit/s |
|---|---|---|
| Bytes; moves; witness roles alone | 70.9 GiB; 4,562; 2,344 | 75.2 GiB; 4,874; 2,440 |
| **Time; limit; ratio** | **330 s; 62 s; 5.3** | **21.4 s; 7.4 s; 2.9** |
| *Seconds until 50%; 90%; the last of the receiving hosts had* | | |
| Its first move | 1.4; 1.5; 5.5 | 1.8; 1.8; 5.0 |
| Its last witness role | 10.3; 10.4; 10.5 | 9.0; 9.2; 9.3 |
| Its last move, which is mostly a redirected one | 68; 86; 90 | 14.4; 16.8; 17.8 |
| Its last byte | 172; 193; 328 | 17.3; 18.2; 19.7 |
| Its last handoff | 172; 193; 328 | 17.4; 18.3; 19.7 |
| The command's confirmation after that | 1.7 | 1.8 |
| *Median; slowest 1%* | | |
| A move, s | 151; 202 | 8.7; 14.8 |
| Its subscription, comparison and handoff, ms | 61, 19, 62; 178, 81, 175 | 43, 29, 58; 162, 1,194, 271 |
| A tenant's request before; during the drain, ms | 19, 87; 21, 95 | 6, 33; 12, 61 |
| *Until 90% had finished, on the mean receiving host* | | |
| CPUs: busy; of that in the nodes; withheld by the hypervisor | 25%; 10%; 8% | 42%; 17%; 6% |
| Link: receiving; sending | 50%; 47% | 45%; 41% |
| Disk busy | 9% | 18% |
| Time with a transfer running; waiting for the planner; finished | 89%; 1%; 10% | 84%; 11%; 5% |
| Time with only comparisons, syncs or handoffs running | Under 0.1% | 0.6% |
| The command's CPU, cores | 0.23 | 0.46 |
| Why the last ones were last | A slower machine: the hypervisor took half of its CPUs, and it received 1.2 MB/s. It had 22 moves left for two minutes while all others were idle | Lower rates, with fewer bytes than the median. The second last was the same slow machine |

At 130 Mbit/s the balancer was still moving copies before the drain, which raised the latency. The benchmark then counted that traffic as the tenants', and gave a limit of 71 s; the table has the corrected one.

**The machines mostly waited,** for their own pull windows. A transfer was running nearly all the time, while links, CPUs and disks were half idle or more. By size, the items at 130 Mbit/s and 1 Gbit/s were:

| item | seconds lost |
|---|---|
| The pull window leaves the links half idle | 100; 8 |
| The tail of one slow host. The redirects had used their budget by second 90, and none touches a move that is two thirds copied | 135; 1.4 |
| The scans and plans before the first move and after the last | 3.1; 3.5 |
| A plan started only 830 role changes, and the next one twice as many, so the last large move began after 6 s | No link was idle for it |

## The pull window

The guess was that jitter alone closed the window, and that a better estimate of the queue would fill the links for free. 20 hosts of the same shape tested that. One build switched between variants every 2 to 4 s
during the same drains, so that all met the same hosts (c083fca2, which 5562cdd8 removes). The rates include the tenants' 27 Mbit/s.

| variant | 130 Mbit/s: received; tenants' median, p99 in ms | 400 Mbit/s | 1 Gbit/s |
|---|---|---|---|
| No drain | 27; 20, 93 | 27; 8, 29 | 27; 7, 27 |
| Unchanged | 63; 32, 114 | 281; 23, 71 and 275; 21, 75 | 601; 23, 64 |
| A fixed window per host: 100; 160; 260 kB | 75; 35, 123 and 87; 44, 152 and 100; 60, 193 | | |
| 600 kB; 1 MB; 1.8 MB | | 312; 32, 88 | 504; 19, 81 and 655; 23, 91 and 787; 34, 255 |
| The minimum delay of the last 40; 150 ms, or 100 ms at 1 Gbit/s | 82; 43, 142 and 94; 54, 171 | | 737; 29, 156 |
| A target higher by one round trip; by 1.5 | 79; 37, 128 | 316; 29, 93 and 326; 29, 97 | |
| By two, with samples capped at twice the target and a longer reply target | | 351; 48, 135 | |
| An eighth of the leaving copy's weight | | 268; 22, 72 | |
| Fragments of a third of the size, and 0.3 round trips | | 304; 24, 70, for 45% more CPU time | |

The guess was wrong: every estimator lies on the curve of the fixed windows. The delay is real queueing. Each host sends about as much as it receives, so a fragment meets two FIFO queues that fill at random, and
the one-way delay includes the source's. At 70% use, two such queues hold 2.3 fragments' time, which is the measured 2.6 ms at 400 Mbit/s. The earlier tuning had three receivers, whose sources had spare capacity.
Only smaller fragments move the curve, by about 6%, which does not pay for their CPU time.

So the choice is a point on that curve. The window now subtracts the other direction's delay up to two round trips instead of half of one, which is the variant "by 1.5": a fifth more transferred bytes at 400 Mbit/s, for a
p99 that is 30% higher. On a network with round trips of 0.05 ms that adds at most 0.08 ms. In the simulator, with 8 ms of jitter, the link's use rises from 0.42 to 0.84.

## The other changes

| change | why | gain by itself |
|---|---|---|
| Redirects to a host that has finished may discard a mostly copied move, and up to a fifth of the drain's bytes | The slow host's tail. The first version allowed 7.5%, which ended a minute before the second run's drain did | Not measured apart |
| A pass visits only the volumes that the drain affects, and takes the sums of the others from the last scan | It visited all volumes seven times, and the command used a core at 250,000 | A pass visits 15% of the volumes |
| A placement skips the nodes whose lower bound exceeds the best rank so far. Its choices are the same | A plan was limited to 830 role changes | In a profile, a plan of 7,000 takes about 0.1 s, so it needs no limit at 600 nodes. The drains did not start sooner |
| A backfill does not queue behind its node's returns | In the second run, volumes with one complete copy waited for minutes behind 750 returns to a host that was no longer marked as slow, and the drain with them | Not measured apart. A backfill on a starved host still took two minutes in the third run |

## The second table

The changes did not show on 100 hosts, because the next two fleets had much worse hosts. The hypervisor withheld 16% of the mean host's CPUs instead of 7%, and a quarter or more from about every fourth. In the second fleet,
plain TCP under the cap of 1 Gbit/s delivered 290 to 990 Mbit/s (median 830), so the limit below is too low there. In the third, the orchestrator marked nodes of 14 hosts as slow within 13 minutes, and their repairs shared the links.
No fleet ran both the old and the new nodes, so the comparison of 20 hosts above is the only evidence of a gain. The second fleet had the code of 5562cdd8, and the third that of ffc57b5b.

| | third, 130 Mbit/s | third, 1 Gbit/s | the same with the old command | second, 130 Mbit/s | second, 1 Gbit/s |
|---|---|---|---|---|---|
| **Time; limit; ratio** | **352 s; 79 s; 4.4** | **121 s; 7.0 s; 17** | 57 s; 6.7 s; 8.5 | **261 s; 74 s; 3.5** | **27.4 s; 6.5 s; 4.2** |
| First move: 50%; 90%; the last host, s | 2.3; 3.1; 166 | 2.4; 2.5; 5.0 | 2.5; 2.6; 4.0 | 1.6; 2.0; 44 | 1.6; 1.6; 19 |
| Last move started | 242; 243; 247 | 17; 19; 21 | 19; 19; 22 | 54; 186; 200 | 13; 18; 19 |
| Last handoff | 247; 271; 337 | 21; 23; 28 | 20; 24; 32 | 189; 227; 258 | 18; 20; 23 |
| The command's wait after that, s | 15 | 93 | 25 | 3 | 4.8 |
| A move: median; slowest 1%, s | 180; 278 | 8.9; 22 | 7.0; 19 | 137; 240 | 8.0; 17 |
| A tenant's request before; during, ms | 24, 121; 32, 170 | 16, 143; 13, 143 | 11, 87; 12, 131 | 36, 146; 34, 140 | 11, 62; 18, 127 |
| Until 90%: CPUs busy; withheld | 23%; 16% | | 32%; 14% | 23%; 16% | 37%; 17% |
| Link receiving; disk busy | 53%; 13% | | 31%; 20% | 52%; 13% | 37%; 24% |
| A transfer running; waiting for the planner; finished | 81%; 8%; 11% | | 70%; 12%; 13% | 81%; 2%; 17% | 76%; 11%; 12% |
| Why the last ones were last | A slower machine: 55% of its CPUs withheld, and 0.8 MB/s | A fault: a mirror failed over during the drain, and its backfill to a starved host ran at 0.3 MB/s | The same | Slower machines: 29 to 62% withheld | Slower machines, and two with twice the bytes |

- The empty cells would average over the 93 s in which nothing ran. That drain's last witness roles, at 111 to 120 s, were mostly the orchestrator's own balancing, which the log does not tell from a drain's.
- The third fleet's drain at 130 Mbit/s lost its cap for its last 15 s, so it would have taken longer. The second fleet's limit at that rate is computed from the tenants' usual rate.
- The drains had no tenant error and no wrong block. The fills at full speed had errors, which ended the tenants of four hosts in the second fleet and of one in the third, so their volumes were not read back. After false
  failovers, three disks stalled for 60 s, and two NBD connections were closed with "the write could overwrite a later one", although their client was waiting. The results of 16 further hosts of the second fleet were lost.

## What stands in the way

The ratio of 1.3 is missed, and so is twice the limit. The best on 100 hosts is 2.9. On 20 quieter hosts, drains that cycled through the variants had 1.6 at 400 Mbit/s and 1.8 at 1 Gbit/s.

| obstacle | measurement | what would remove it |
|---|---|---|
| With FIFO queues at both ends, use of the links costs the tenants' latency | At 400 Mbit/s, 70% use raises their p99 2.5 times, and 88% 4.6 times. A ratio of 1.3 needs about 90% | A priority for tenants in the network, or a schedule that gives each receiver few and steady sources. Neither is built |
| The window takes a host's stalls for a queue | The slowest host received 36 to 95 of 400 Mbit/s under most adaptive variants, and 184 under a fixed window in one of two runs. Hosts that lacked half of their CPUs got about 1 MB/s from a drain, and 290 Mbit/s or more from plain TCP | A signal that separates the two. The outbound delay has both |
| A drain waits for every backfill of its volumes, and redirects none | 93 and 25 s for one volume each, after all moves had ended | Replace an incomplete mirror on a slow host as a late move is replaced |
| All moves are placed in the first seconds, when nothing is known of the hosts' rates | Half of the hosts got their last move after 70 to 85% of the moves' time, by a redirect that discards bytes | Hold the small moves back, and give them to the hosts that run out |
| With small volumes, the pacing of role changes sets the time | With [4,000 nodes](full-size-run.md#the-fourth-run), hosts waited for the planner 83% of the time, while the command used 0.67 cores and the drained hosts 0.9 of 4 | A pacer that tells its own load from other delays. Incremental plans did not help |
| Full scans precede the first move and follow the last | 3.1 to 3.5 s of a limit of 7 s. In the command's profile, 37% of the first scan and plan are page faults | A scan of the drained nodes' volumes alone |
