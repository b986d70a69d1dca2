# Filling the links of many hosts

## The question for separate hosts

In [the first table](time-table-0.5.md), the links of 100 hosts idled for half of a drain. What do they wait for, and which window and which choice of sources fill them at the least cost to tenants?
One machine has neither that jitter nor separate CPUs. 40 hosts in 20 racks have the same bytes per link and the same share of leaving links as 100, so they answer it. The final table needs 100.

Unless a section says otherwise, a host has six nodes, 25 tenant requests a second and a link that is capped at 80 Mbit/s, with a FIFO queue in each direction. Packets have up to 60,000 bytes, and round trips take 2 ms or more.
The limit counts 9.3 MB/s per link, which plain TCP got in the first table, less the tenants' 1.5. The hypervisors differ from fleet to fleet, and so do the results.

## What the links wait for

A trace of each node's window showed no idle fetcher: for 99% of the time the window was full, and its bytes waited in the network. The suspect was right in part. Release 0.5.0 allowed half a round trip for jitter, and its window stayed near the minimum.
The start of 0.6.0 already allowed two, and pulled 5.5 MB/s. What remains is real queueing. A fragment's round trip crosses four FIFO queues, and each tenant's write of 256 KiB stops one of them for 26 ms.

## The variants

Commit f27fe93c has the switches, and 98fc592a removes them. All hosts changed the variant together every 6 to 8 s of a drain, on 40 hosts of four cores. Each row is one such period of 5,000 to 7,000 requests, so a p99 is uncertain by a fifth.
Without a drain, the tenants' median and p99 were 18 and 112 ms. The limit is 7.8 MB/s.

| variant | pulled, MB/s | tenants' median; p99, ms |
|---|---|---|
| The window at the start of 0.6.0, with fragments of 15 kB | 5.5 | 51; 208 |
| A fixed window of 130 kB; of 260 kB | 5.5; 6.7 | 49, 226; 83, 441 |
| No window: TCP's own congestion control, with the bulk priority, which these queues ignore | 7.4 | 374; 11,146 |
| Fragments of 6 to 7 kB, with a fixed window of 90; 130; 180 kB | 5.5; 6.3; 6.8 | 42, 212; 51, 216; 62, 284 |
| 90 kB, and a source keeps the next request while its replies are prompt | 5.5, 5.7 | 42, 180; 41, 186 |
| 180 kB, and the leaving copy gets whole chunks by a credit, with a fifth of the weight | 6.7 | 65; 325 |
| 90 kB, and three running moves per node | 5.6 | 41; 177 |
| Small fragments, outliers limited, and an allowance of 24 kB; of that and a round trip | 5.8; 6.1 | 46, 201; 54, 227 |
| The second with 0.4 times the gain | 6.5 | 58; 239 |
| On two cores, the kept design with 24 kB; with the former fragments; with 12 kB; with 48 kB | 6.0; 5.6; 4.8; 6.1 | 50, 211; 52, 224; 40, 174; 58, 222 |

**Every window lies on one curve.** Only the fragments' size moves it, by 7 to 15% more bytes at the same latency, for 0.2 to 0.3 cores per host, most of that in the tunnel. The lower gain adds about 6%, which is within the noise.

| change | its own gain | kept |
|---|---|---|
| Fragments of 7 kB instead of 15 at this rate. From 10 Gbit/s on they are unchanged | 7 to 15% | Yes |
| The allowance counts towards a node's share, limits outliers and slows the corrections | Up to 6%, not resolved. Half as many probes | Yes |
| Moves stay queued while others keep the link busy | None in the rate. It makes [the planner's redirects](drain-tail.md) free; the tail of the two together is below | Yes |
| Steady sources, in place of a window per source | None. A scratch model of 100 hosts had promised 4 to 8% | No |
| Chunks from the leaving copy by a credit | None. The guess was that takeovers wasted most of the rack's links, but they discarded 1 to 2% of the bytes | No |
| A larger allowance on a host without tenants | 1% in the simulator | No |
| Paced requests; a window share per source by its latency | Under 3%, in the model only | No |

The allowance of 20 kB is a choice on that curve between two targets that exclude each other here. A p99 of 1.5 times needs about 4.7 MB/s, which is a ratio of 1.8. A ratio of 1.3 needs 6.8 MB/s, which raises the p99 2.5 times.
The kept point misses each by about a fifth. It gives up the target for the p99, which 0.5.0 met on such links.

## Against 0.5.0

Two fleets of 40 two-core hosts ran side by side with the same seed and default options, and changed sides after each run. The new code is 98fc592a.

| seed | 0.5.0: time; ratio; p99 before, during | new | the new tail |
|---|---|---|---|
| 101 | 94 s; 2.33; 108, 149 ms | 64 s; 1.56; 112, 194 ms | 1% |
| 102 | 131 s; 3.12; 102, 153 ms | 90 s; 1.96; 116, 208 ms | 11% |
| 103 | 110 s; 2.47; 105, 144 ms | 65 s; 1.46; 107, 191 ms | 0% |

With seed 102 each fleet had a starved host that was marked as slow, which in the new one was in the drained rack. Seeds 102 and 103 read all 113 GiB back after the rack's erasure, without an error.
Seed 101 has no valid read-back, since the run's script stopped nodes while others still read. In its old fleet, full nodes had ended five hosts' tenants during the fill; later runs had more capacity.

An earlier fleet had the same design with the planner of 7260cb47. Its ratio was 1.58, and 1.64 while the nodes of two hosts were stopped for 40 of every 60 ms and slow marks were off; both tails were 2%.
When a rack was cut off for 32 s of a third drain, the longest request took 2.86 s and none failed.

## Where the time goes on 100 hosts

Commit 9a07de2a with default options: 600 nodes on four-core hosts, 46,270 volumes with 285 GiB, and two drains in turn. The hypervisors withheld 14 to 17% of the CPU time, and about half from the worst hosts. Two hosts were marked as slow and
empty when the first began, and one when the second did. The fill at full speed had no error. Both racks were erased, and 284 GiB were read back without an error. [The first table](time-table-0.5.md) had two-core hosts, and slow marks were off.

| | 0.5.0 | first drain | second drain |
|---|---|---|---|
| Bytes; moves; witness roles | 29.9 GiB; 4,718; 2,318 | 29.4 GiB; 4,663; 2,183 | 30.8 GiB; 4,996; 2,307 |
| **Time; limit; ratio** | **142 s; 43.6 s; 3.3** | **84.8 s; 43.8 s; 1.94** | **87.7 s; 48.7 s; 1.80** |
| First move: 50%; 90%; the last host, s | 2; 3; 3 | 1.9; 1.9; 2.5 | 2.5; 2.5; 3.5 |
| Last witness role | 10; 14; 15 | 17; 18; 19 | 20; 21; 21 |
| Last handoff | 98; 111; 141 | 65; 72; 82 | 72; 81; 86 |
| Long tail | 21% | 13% | 5% |
| The command's wait after that, s | 1 | 2.3 | 2.0 |
| Until 90%: receiving; sending, of 9.3 MB/s | 54%; 50% | 73%; 69% | 71%; 68% |
| Computing, cores; on disk | 0.8; 6% | 0.95; 10% | 0.96; 11% |
| A transfer running; waiting for the planner; finished | | 88%; 3%; 9% | 86%; 3%; 11% |
| A request's median and p99 before; during, ms | 21, 145; 29, 171 | 22, 128; 45, 218 | 24, 130; 50, 224 |
| Why the last were last | Slow destinations kept their moves | A slower machine, with half of its CPUs withheld, which kept its started moves | One such machine, and one that had taken a third more bytes |

Three further drains on 100 two-core hosts were worse, and show what slow hosts cost:

| code | result | what happened |
|---|---|---|
| The new window with the old planner | 88 s, ratio 1.99, tail 7% | Two starved hosts were each marked twice. The fill had no error |
| ed32d7d7 | 130 s, ratio 3.2 | Three hosts were marked in its first seconds and a fourth later, so their copies were rebuilt over the same links. The fill had ended three hosts' tenants: mirrors gave no reply for 30 to 67 s, and gateways closed NBD connections |
| The same fleet | 167 s, ratio 3.5 | Two more marks. A host whose mark had ended then got its roles back, and stayed unreachable with a full incoming link. A third drain waited for it, and was given up after 140 s |

That fleet was not read back.

## Packets of 1,500 bytes

One run had two fleets of 20 four-core hosts side by side, from which the hypervisors withheld 15% of the CPU time or more. The limit still counts 9.3 MB/s. Release 0.5.0 drained 3.7 GiB in 55 s, a ratio of 2.09.
Commit 9a07de2a moved 1,410 of 1,411 volumes, with 4.4 GiB, in about 52 s, which would be 1.6. **It then waited for the last volume at 0 B/s, with `0 blocked`, until the run was ended 85 s later.**
A host's slow mark had just ended, and its link was full with the returns of its roles. The volume was probably one of those; its move was not traced. So this run shows no gain, and the drain's handling of overdue returns misses a case.

## What stands in the way

| obstacle | measurement | what would remove it |
|---|---|---|
| FIFO queues at both ends | The curve above: a ratio of 1.3 costs 2.5 times the p99 | A priority for tenants on the host's link, which [real hosts have](../../docs/runbooks/install.md#link-priority) and these lacked. The model then gives 1.27 at 1.4 times, against 1.37 at 1.5. It was not measured |
| Starved hosts take their own pauses for a queue | The slowest tenth of the hosts received 3 to 6 MB/s, and the median host 7.8 | A signal that separates the two |
| A starved host is also a source | In [the planner's model](drain-tail.md), three such hosts raise the ratio from 1.19 to 1.48, and to 1.12 if the rack's links serve their volumes first | Weights of the leaving copy by the staying host's backlog. Not built |
| A slow mark rebuilds a whole host during the drain | 3.2 and 3.5 above, against 1.8 to 1.9 | Marks that last, and returns that wait until a host has carried load |
| Scans before the first move and after the last | 4 to 4.5 s, a tenth of the limit | A scan of the drained nodes' volumes alone |
| Requests, acknowledgements and probes | 0.5 of 7.5 MB/s | Larger fragments, which lengthen the queues |

`bench/drain --nodes 120 --racks 10 --nodes-per-link 6 --link-rate 100mbit` has this shape on one machine, without the jitter. `PullWindowTest.FillsTheLinksOfHostsThatAlsoSend` has six such hosts with jitter: their use rose from 0.76 to 0.80.
