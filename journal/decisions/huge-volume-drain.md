# Draining a rack in which one volume holds most of the data

## Problem

A whole volume lands on one link. The benchmark capped its largest volume, so it could not show that, nor what shards gain.

## Method

```sh
bench/drain --nodes 20 --racks 4 --nodes-per-link 1 --link-rate 200mbit --copies 100 --before 3s --probe-count 8 \
  --data-size 2G --shape huge-disk --shards 80
```

Fifteen hosts are outside the rack. The rows with 8 shards use `--data-size 1G`. The first run of each sharded disk row and of the bucket's 80 shards is
of commit `c9ab68d`, with `--before 4s` and five probes; the others are of `fa4714b`, sharded and whole in turn. Other work kept 24 to 31 of the
machine's 32 cores busy throughout. No run had a tenant error, a wrong block or a failover.

| huge volume | shards | seconds | divided by | ratio | target |
|---|---|---|---|---|---|
| disk | 80 | 7.70, 8.19, 7.70 | the rack's bytes on all other links, 5.6 to 5.7 s | 1.37, 1.46, 1.34 | 1.3 |
| bucket | 81 | 7.44, 7.78, 7.90 | the same, 5.5 to 5.7 s | 1.35, 1.37, 1.38 | 1.3 |
| disk; bucket | 1 | 59.0; 59.3 | the same, 5.7 s | 10.3; 10.3 | |
| disk | 8 | 4.59, 4.55 | the largest shard on one link, 3.5 and 3.6 s | 1.32, 1.28 | 1.5 |
| bucket | 8 | 4.90 | the same, 3.4 s | 1.46 | 1.5 |

Shards make this drain 7.2 to 8 times faster. The ratio of 1.3 is missed. The receiving links ran at a median of 0.84 to 0.86 of their rate, headers and
tenants included, which alone is a ratio of 1.18 or more. The whole volume, with one transfer and nothing else to do, took 1.15 times its link's time, so
that part is the transfer's and not the shards'. Most of the rest is the last second or so, in which links fall idle one by one.

## Tenants

| with about 80 shards | before, ms | during, ms | ratio | limit |
|---|---|---|---|---|
| p99, moved volumes | 21 to 38 | 32 to 45 | 1.0 to 2.0 | 1.5 |
| p99, unmoved volumes | 10 to 23 | 36 to 45 | 1.8 to 3.7 | 1.5 |
| Detach to attach, p99; maximum | | 17 to 26; 40 | | 10; 1,000 |

The p99 limits are missed. A request of 256 KiB takes 10 ms on each link that it crosses, and there were only some hundreds of requests before each
drain, so these figures are coarse. They need repeating on an idle machine and at 1 Gbit/s.

## With the pull window that follows the network's delay

The figures of commit `b5681b7` on an idle machine are in docs/performance.md: 1.26 to 1.31 with 80 shards. The plan is not the limit: in three of
those runs the busiest destination had 1.003 times the roofline. In a traced run the links carried 0.90 of their rate from 0.2 s on, and about 19% more
bytes than the rack held, which are headers, tenants and the eight probes. That alone is a ratio of 1.3, and a tail of a second made 1.40 on a loaded machine.
At 1 Gbit/s with `--data-size 10G`, one run of `0462de4` had links at 0.94 and a ratio of 1.23, but tenant p99 rose 4.0 and 4.6 times.

In several runs `destination_limit_seconds` exceeded the drain's time, so it also counted copies that moved outside the drain. The cause was not traced.

## The skewed rack on fast links

`bench/drain --shape skewed --nodes 8 --nodes-per-link 1 --copies 100 --data-size 5G` took 3.7 and 8.1 times its roofline of 0.7 s on 10 Gbit/s links. The suspects were
the event loops, with 180,000 small objects, and the plan. The runs below recorded each thread's time on a CPU and in the run queue, and skipped the read-back.
The machine had a load of 100 to 150, so all but the first and the idle one raised the cluster's scheduling priority during the drain.

| links | cores that the nodes got | ratio | an event loop ran; waited for a CPU, s | links' median use |
|---|---|---|---|---|
| 10 Gbit/s | 1.5 | 61 | 2.4 to 5.2; 22 to 37 | 0.03 |
| 10 Gbit/s | 12, 14 | 2.48, 2.33 | 0.6 to 1.1; 0.4 to 0.8 | 0.49, 0.53 |
| 10 Gbit/s, on an idle machine, with the read-back | 22.5, all processes together | 1.93 | | 0.70 |
| 5 Gbit/s | 12, 11 | 1.37, 1.42 | | 0.85 |
| 2.5 Gbit/s, 3 GiB | 7.8 | 1.20, 1.18, 1.21 | | 0.92 to 0.93 |

The cause is CPU time. The nodes need 4.4 to 5.6 s of it per GiB, tenants included, which is no more than for a rack without huge volumes. One node per link makes the
roofline so short that it needs 31 to 34 cores, and a ratio of 1.5 needs 21 to 23. With enough cores, the same shape and topology meet the target.

**At 10 Gbit/s the target stays missed, at 1.93.** That run's 27 s of CPU time over 32 vCPUs are a floor of 1.13. Its last fifth was a tail with the links below 30%. In another run,
38 of the 42 huge shards handed off in the last quarter, since their transfers end together and each then compares its keys. Staggering their ends would hide that. It was not built.

Neither suspect is the cause. The busiest destination had 0.98 to 1.09 times the roofline. Tenants and their replication took over half of an event loop's profile, merging the pulled keys
and extents 9%, and the comparison 5%. So nothing in the product was changed.

Two things go wrong only on an overloaded machine. One run marked a node as slow because it waited for a CPU 37% of the time against its peers' 9%, and the benchmark's move to it
was refused. In the starved run the busiest destination had 1.57 times the roofline, probably from redirects that followed the noise.

## Where the time of the skewed drain goes

`bench/drain --shape skewed --before 3s --data-size 5G --seed N` on an idle VM with 10 Gbit/s links, before the [recorded profile](profile-guided.md). The limit is the rack's 5.0 GiB over the other hosts' links, less the tenants' share.
The times are those of the handoffs in the nodes' logs. No run had an error or a wrong block.

| | `--copies 240`, seed 1 | seed 2 | seed 3 | 8 nodes with a link each, 100 copies |
|---|---|---|---|---|
| **Time; limit; ratio** | **2.39; 1.48; 1.61** | **2.01; 1.49; 1.35** | **1.85; 1.48; 1.25** | **1.41; 0.74; 1.91** |
| 50%; 90%; all copies handed off, s | 1.67; 2.31; 2.35 | 1.40; 1.87; 1.97 | 1.35; 1.77; 1.82 | 1.21; 1.29; 1.36 |
| The same of the tree's 19 shards | 2.25; 2.33; 2.33 | 1.83; 1.89; 1.89 | 1.76; 1.79; 1.79 | 1.22; 1.33; 1.35 |
| The same of the bucket's 28 | 2.27; 2.33; 2.33 | 1.85; 1.93; 1.97 | 1.72; 1.79; 1.80 | 1.26; 1.29; 1.33 |
| The links' typical use after the start | 0.78 | 0.93 | 0.94 | 0.65 |
| Busy cores; cores that the host withheld | 18.8; 6.8 | 21.6; 1.8 | 22.7; 1.6 | 24.4; 0.1 |
| The busiest destination over the limit | 0.98 | 0.97 | 1.01 | 1.01 |

There is no long tail: 0.04 to 0.10 s pass from 90% to the end. The large shards are last because they have the most bytes and all transfers share the links, and some small volumes end with them. The links take 0.2 to 0.5 s to reach their rate.
The first run missed because the machine was slower: its host withheld 16 vCPU seconds, against 3.5 and 2.9, and the links stayed below 0.85. The earlier 1.81 was from a loaded machine.
With a link per node, CPU time stands in the way: the 34 s that all processes used are 1.08 s on 32 vCPUs, or a ratio of 1.46.
