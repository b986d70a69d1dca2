# The first drain of 800 copies

## What was measured

`bench/drain --data-size 6G`: 100 nodes in 10 racks, 100 Mbit/s links, 4,000 volumes of all three kinds, 800 copies and
400 witnesses in the rack. The roofline is 5.7 s and the source limit 51.5 s. No transfer tuning had been done.

The machine was one VM with 32 vCPUs and one virtio disk, **shared with builds and other tests**. It was saturated in every
run (load average 60 to 95, and 30 to 32 busy cores even before the drain), and the load generator itself was 70 ms late or
more at p99. So the runs show that the job completes correctly. The ratios are upper bounds, and the latencies mostly
measure the run queue.

| commit | drain | ratio | interruption, median / maximum (sample) | moved p99, before / during | unmoved p99, before / during |
|---|---|---|---|---|---|
| f653bbd | 14.1 s | 2.47 | 307 / 621 ms (22) | 508 / 458 ms | 482 / 332 ms |
| d660dcc | 14.6 s | 2.55 | 557 / 1,007 ms (21) | 62 / 4,299 ms | 68 / 559 ms |
| d660dcc | 14.9 s | 2.60 | 423 / 1,088 ms (23) | 58 / 586 ms | 57 / 555 ms |

Both commits have the same replication code. Each run had no tenant error, no failover, no scan with two
authoritative copies, 0.998 or 0.999 bytes sent per allocated byte, and every byte correct after the rack was erased. The
4,299 ms did not recur and was not diagnosed. The nodes used 10 to 11 cores during the drain.

With `--nodes 40 --data-size 3G --shape largest-volume-bound` at f653bbd, the drain took 22.5 s against a roofline of
13.3 s: ratio 1.68.

On six unthrottled nodes with one 4 KiB NBD writer at depth 1 (f653bbd, same shared machine), the longest write across
each of 20 moves had a median of 10.7 ms and a maximum of 140 ms. Over 100 ms with no move it had a median of 8.2 ms.
Writes resumed 16 to 30 ms after the owner was killed, and 2.0 s after it was frozen (three runs each).

## Mistakes in the benchmark

| symptom | cause | effect of the fix |
|---|---|---|
| Ratios of 3.39, 3.70 and 3.42; half of the nodes' CPU in softirq | The links were created at the 10 Gbit/s fill rate, which fixed their offload segments at 64 KiB. That exceeds the throttle's bucket at 100 Mbit/s, so the kernel split them into single frames. | Ratio 2.47 to 2.60, and 10 to 11 node cores instead of 13 to 14 (not timed alternately) |
| Unmoved p99 of 19 s in one run | A busy bucket had too few small objects, and the generator never overlaps requests on one object. | Busy volumes get more data; it did not recur |
| The generator up to 0.9 s late (2.5 s at 40 nodes) while its median delay was 0.3 ms | A nearly idle tenant searched hours ahead for its next request without yielding. | The maximum fell to 0.23 to 0.26 s, which also excludes the warm-up now |
| 10,389 tenant errors, all ENOSPC, in one run | The shared disk filled up. No block was wrong. | None needed |

## Why interruptions are sampled

A continuous 4 KiB writer at 1 ms per write sends 4 MB/s, a third of a link, and 800 of them would need more than twice
the whole fleet's bandwidth. The probes are therefore paced at 2 ms and limited to 2% of the fleet's link rate, and move
on when their volume has left. At 100 nodes that gives only 21 to 23 samples, so the reported p99 is the maximum. A real
p99 needs several seeds or a higher `--probe-count`.

## The baseline commit

The baseline is commit be85e26b4c2e. It has the first transfer code: four transfers per node, two 256 KiB pulls per source,
and no pacing. On a machine with no other job, `bench/drain --link-rate 50mbit --data-size 10800M --before 8s` (roofline
20.1 s) gave:

| seed | ratio | p99 during / before: moved; unmoved | interruption: median; maximum |
|---|---|---|---|
| 11 | 2.09 | 19.6; 5.6 | 254; 1,166 ms |
| 12 | 2.25 | 23.4; 4.5 | 258; 1,418 ms |
| 13 | 2.20 | 13.6; 4.7 | 275; 1,703 ms |

No run had a tenant error, a failover or a wrong block. `transfer-pacing.md` continues from here.
