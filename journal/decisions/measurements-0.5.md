# Measurements from 0.3.0 to the development of 0.5.0

These are the full tables as they stood before the last changes of 0.5.0. [performance.md](../../docs/performance.md) has the current figures.

The figures are from release 0.3.0, unless a section names another version or a commit.

Unless a section says otherwise, the hardware is a 32-vCPU AMD EPYC VM with 125 GiB of memory, one virtio disk and no other job.
The drains on this page used a roofline that ignores the tenants' share of the links, about 3.4%, and their CPU figures subtract the nodes' rate before the drain. `bench/drain` therefore reports lower ratios and, with tenants, more CPU time.
Its host has other tenants. Values separated by commas are single runs. Two labels mark weaker figures:

- **Loaded:** measured during the development of 0.3.0, on such a VM that other work kept busy.
- **0.2.0:** not measured again since that release. [measurements-0.2.md](measurements-0.2.md) has the full tables.

## Cost of the fixes in 0.4.0

Three runs of each version, alternately. The drain is that of the next section with `--seed 701 --no-aged`, at `41fddd5`. The other
jobs are from `bench/io --repeats 1 --duration 2s --data-size 512M`, at `65f5850`. Bold ranges do not overlap.

| measure | 0.3.0 | 0.4.0 |
|---|---|---|
| Drain ratio | 1.22, 1.17, 1.18 | **1.50, 1.46, 1.45** |
| CPU s per moved GiB | 5.5, 5.3, 5.6 | **7.5, 7.1, 6.9** |
| Detach p99, ms | 11.4, 6.7, 6.2 | 10.1, 13.1, 10.5 |
| `fhv mount`, `stat` calls per second | 9,961, 10,405, 9,554 | **7,450, 7,685, 6,579** |
| `fhv mount`, creates with `fsync` | 852, 887, 887 | **685, 658, 711** |
| `fhv mount`, 1 MiB writes to 8 files | 1,020, 1,008, 921 | 1,024, 934, 734 |
| NBD 4 KiB write, depth 1 | 2,643, 2,568, 2,286 | 2,588, 2,340, 2,534 |
| NBD 4 KiB write, depth 32 | 37,798, 37,318, 31,114 | 35,910, 33,691, 32,889 |
| NBD 4 KiB read, depth 32 | 49,607, 51,871, 40,288 | 58,326, 56,426, 46,884 |
| S3 4 KiB put | 41,693, 42,158, 38,769 | 40,614, 34,319, 40,162 |
| S3 1 MiB get | 2,787, 2,408, 2,845 | 2,548, 2,526, 2,550 |

Six of those jobs were repeated with all fixes, at `c74c031`, on another such VM. Only `stat` had ranges that do not overlap: 10,148, 9,484
and 7,568 calls per second in 0.3.0, and **6,735, 4,879 and 4,844** in 0.4.0. The drain and the S3 jobs were not repeated.

The fixes were not timed separately. A move now reads its data again to compare it, and a mount has no lookup cache.

## Drain

The drain ratio is the drain's time over its roofline, in which the links outside the rack could receive its bytes
([method](../../docs/internals/drain-benchmark.md)). The setting is 4 hosts of 4 disks in tmpfs and 800 copies, on a Zen 3 without AVX-512:

```sh
sudo bench/drain --no-aged --link-rate 25gbit --data-size 10G --before 3s --seed N   # N = 811, 812, 813
sudo bench/drain --kinds block --data-size 8G --before 2s --seed N                   # N = 821, 822, 823
```

0.5.0 is commit `a145ca48`, timed alternately with 0.4.0. These figures use the present roofline, and CPU includes the tenants' requests. Only the first two
rows have all three kinds; the others have only disks, and skipped the wait for balancing and the read-back.

| setting | version | drain ratio | tenant p99 before, ms | during, ms | CPU s per GiB | target |
|---|---|---|---|---|---|---|
| 25 Gbit/s, fresh | 0.5.0 | 2.94, 3.15*, 2.58 | 3.0, 6.4, 2.5 | 303, 26, 358 | 7.2, 7.3, 6.4 | 1.3: missed |
| | 0.4.0 | 6.54*, 4.19*, 7.22* | 18.9, 11.3, 7.1 | 27, 35, 43 | 12.9, 10.1, 13.0 | |
| 25 Gbit/s, aged | 0.5.0 | 2.64 | 6.9 | 15 | 7.0 | 1.4: missed |
| | 0.4.0 | 4.02 | 10.8 | 131 | 10.3 | |
| 10 Gbit/s, aged | 0.5.0 | 1.22, 1.21, 1.19 | 2.5, 6.0, 2.6 | 11, 24, 10 | 7.5, 7.4, 7.4 | 1.17: missed |
| | 0.4.0 | 1.65*, 1.51, 1.48 | 6.4, 2.7, 2.7 | 12, 14, 27 | 9.7, 9.2, 9.3 | |
| 10 Gbit/s, fresh, `--load none` | 0.5.0 | 1.13 | | | 5.4 | 3 s: missed |
| | 0.4.0 | 1.22 | | | 7.8 | |
| 1 Gbit/s, fresh, 2 GiB, `--load peak` | 0.5.0 | 1.66 | 7.1 | 42 | | 1.5: missed |
| | 0.4.0 | 1.60 | 12.5 | 56 | | |

- In the runs marked *, the host withheld 6 to 56 vCPU seconds during the drain, which exaggerates 0.4.0's ratio. Quiet runs of 0.4.0 at 25 Gbit/s, with only disks, gave 3.8 to 4.2.
- Tenant p99 is that of moved volumes, and misses its target in every setting. That of the others was 36 to 220 ms at 25 Gbit/s, and 207 to 518 ms with 0.4.0 in the first setting.
- With `--link-rate 100gbit --load none --copies 12 --data-size 12G --shape largest-volume-bound`, the drain took 2.2 s and 3.6 CPU s per GiB; with 0.4.0, 5.1 s and 5.3. Its
  largest volume, of 7 GiB, averaged 28 Gbit/s, and reached about 44 once it was alone. The targets of 50 Gbit/s and 1.3 s are missed.
- Ceph 18.2.7 moved 10.6 GiB over the same 25 Gbit/s links in 7.1 s, with a p99 of 984 ms, in one run. The three fresh drains above took 3.5, 3.7 and 3.1 s, so two met the target of half of that.
  Ceph had two copies, no encryption, the `wpq` scheduler, 8 backfills per OSD and 400 requests a second from fio. Upmap entries moved only the rack's copies, and its planning and peering are not timed.

### Other settings

Version 0.3.0, with `--kinds block --no-aged --data-size 10G --before 3s` and these options, one run each:

| options | seed | drain ratio | target | tenant p99 before; during, ms | longest gap; detach p99; detach maximum, ms | CPU s per GiB |
|---|---|---|---|---|---|---|
| All three kinds, aged, `--data-size 8G` | 711 | 1.44 | 1.2: missed | 3.5; 30.2 | 31; 9; 20 | 6.3 |
| `--snapshots 5` | 712 | 1.24 | 1.2: missed | 2.7; 7.3 | 21; 7; 9 | 6.1 |
| `--nodes 4 --nodes-per-link 1` | 715 | 1.32 | 1.3: missed | 2.5; 13.3 | 22; 19; 29 | 3.4 |
| `--nodes 10 --racks 5 --nodes-per-link 1 --link-rate 1gbit --data-size 8G` | 716 | 1.24 | 1.2: missed | 2.4; 16.8 | 31; 11; 16 | 8.2 |
| `--nodes 100 --racks 10 --nodes-per-link 1 --link-rate 35mbit --data-size 4G` | 717 | 1.47 | 1.4: missed | 164; 262 | 82; 63; 90 | 73 |

No run in this table had a tenant error, a wrong block or a failover, and each sent 1.00 to 1.01 bytes per allocated byte.

These figures are of earlier commits of 0.3.0, and were not measured again:

| command | result | target |
|---|---|---|
| `--probe-count 200`, with the [former window](transfer-window.md) | The p99 of 236 and 240 gaps was 36 and 46 ms; ratios 1.95 and 2.04 | 10 ms: missed |
| `--fault kill-node --data-size 4G` (loaded) | [3.5 s](drain-outages.md), and 1.13 bytes sent per byte | 1.1: missed |
| `--nodes 48 --link-rate 1gbit --oversubscription 3`, with the former window (loaded) | 1.40 times the uplinks' limit; p99 from 8 to 161 ms | p99 1.5 times: missed |
| `bench/move --directory /dev/shm`: 2 GiB between idle nodes | 3,535, 2,891 and 3,398 MiB/s | 2,560: met |
| Single moves of aged disks of 384 MiB, on the virtio disk | [454 and 477 MiB/s](background-disk-io.md): 1.19 to 1.25 times the time of fio's copy | 1.3: met |

### What limits the drain

| miss | limit |
|---|---|
| Ratio at 25 Gbit/s | The one machine's CPUs, which also run the tenants and the links. At the moves' cost of 4.6 s per GiB, they allow 1.7 at best. |
| Ratio at 10 Gbit/s | The links are 95% full, apart from about 0.2 s at the start and 0.1 s at the end. |
| Tenant p99 | Not fully traced. It rises even at 25 Gbit/s, where the links are half idle, so the likely cause is the wait for those CPUs, of which 22 to 25 are busy. |
| CPU per GiB | The cipher, the copies and the hashes take 2.4 s by themselves, and TCP with the emulated links most of the rest. |

[transfer-streams.md](transfer-streams.md) and [queue-delay-probes.md](queue-delay-probes.md) have the evidence.

### Separate machines

`bench/drain --cluster DIR --hook HOOK --before 5s` ([method](../../docs/internals/drain-benchmark.md#on-separate-machines)), with aged data of all three kinds.
Each host is a 4-vCPU VM whose link `tc` limits, and one 8-vCPU VM runs the tenants, the gateways and an orchestrator. The network is
tunnelled, with round trips of 2 ms or more and packets of up to 60 kB. The VMs' speeds differ by up to a factor of 2.

| hosts | commit; seeds | drain ratio (target: 1.3) | destination limit / roofline | tenant p99 before; during, ms | longest gap; detach p99, ms | bytes sent per byte |
|---|---|---|---|---|---|---|
| 15 of 4 nodes, 200 Mbit/s, `--data-size 6G`, tmpfs | `e66aa29`; 1701 to 1703 | 1.43, 1.16, 1.22: met in two | 1.05, 1.00, 1.08 | 32, 28, 29; 74, 72, 74 | 130, 124, 116; 78, 69, 73 | 1.03, 1.01, 1.01 |
| The same | 0.2.0; 1701 | 1.39 | 1.02 | 27; 106 | 167; 100 | 1.00 |
| The same, `--data-size 7G`, on disks | `e66aa29`; 1704, and `73caafa`*; 1705 | 1.16, 1.14: met | 1.00, 1.01 | 32, 28; 92, 75 | 182, 131; 67, 69 | 1.01, 1.02 |
| 100 of 6 nodes, 50 Mbit/s, `--data-size 11G`, tmpfs | `e66aa29`; 1711, and `9fcd1e7`; 1713 | 1.85, 1.33: missed | 1.12, 1.06 | 96, 90; 191, 227 | 113, 172; 90, 75 | 1.01, 1.01 |

- `73caafa`* is that commit with `ae27730` and `c5da8fc`. Tenant p99 is that of moved volumes, and misses its target of 1.5 times in every run.
  The gaps are samples of 4 to 13 volumes.
- In the run with 1.85, the last volume ended 7.5 s after the others. The run with 1.43 was not traced.
- Two further runs on 100 hosts, at `e66aa29`, ended before their drains, because the tenants' VM could
  [open no connection](scale-measurements.md#a-reconnection-storm).

The 15 hosts on disks, through four consecutive outages of 5.5 s: two power losses and a freeze outside the rack, and a partition of one of its hosts.

| commit; seed | drain, s | longer than at that seed's ratio without faults, s (target: 22) | bytes sent per byte (target: 1.1) | tenant p99 before; during, ms | longest gap; longest detach, ms |
|---|---|---|---|---|---|
| `73caafa`*; 1704 | 37.0 | 11.5: met | 1.19: missed | 33; 2,206 | 2,262; 252 |
| `73caafa`*; 1705 | 38.2 | 11.4: met | 1.102: missed | 28; 2,020 | 2,201; 4,715 |

These byte counts are lower bounds, because a restart resets a node's counter. No completed run of this section had a tenant error or a wrong
block, and none without a fault had a failover.

## Shards

These ran on a 32-vCPU VM without other users. Rows marked * shared it with up to nine further clusters of this section, and the two
shapes with 80 shards ran side by side. A rack in which one volume holds 60% of the data: `bench/drain --nodes 20 --racks 4 --nodes-per-link 1
--link-rate 200mbit --copies 100 --before 3s --probe-count 8 --data-size 2G --shape huge-disk --shards N`, or `huge-bucket`.

| shards | ratio: disk | bucket | target |
|---|---|---|---|
| 80 | 1.31, 1.31, 1.28 | 1.29, 1.31, 1.26 | 1.3: missed in three runs of six. The links run at 0.91, headers and tenants included. |
| 80*, with the final pull window | 1.34, 1.30 | 1.39 | 1.3: missed |
| 1* | 10.7, 11.0, 10.8 | 10.3, 10.6, 10.6 | |
| 8*, with `--data-size 1G`, over one shard's time on a link | 1.33, 1.26, 1.26 | 1.30, 1.26, 1.65 | 1.5: missed in one run |

No run had a tenant error, a wrong block or a failover. With 80 shards, tenant p99 rose from 11 to 29 ms to 40 to 68 ms: 1.7 to 2.5 times on
moved volumes, and 2.2 to 5.2 times on others, which misses 1.5. The p99 from detach to attach was 20 to 32 ms, which misses 10.
A disk of 80 shards on 20 nodes, against a whole one:

| `bench/shards` | whole | sharded | target |
|---|---|---|---|
| `reads`*: MiB/s on 400 Mbit/s links | 45, 45, 45 | 323, 391, 230 | 3 links: met |
| `recovery`*: seconds until two copies | 22.2, 21.8, 21.9 | 1.42, 0.95, 1.83 | a tenth: met |
| `latency --seconds 1 --data-size 480M --low-rate 300`: median 4 KiB read at depth 1, µs | 115, 105, 108 | 200, 185, 200 | 5%: missed |
| The same, write | 129, 124, 117 | 268, 228, 241 | 5%: missed |
| At 300 requests a second: read | 255, 276, 253 | 379, 326, 383 | 5%: missed |
| At 300 requests a second: write | 261, 276, 305 | 399, 387, 399 | 5%: missed |
| Within one shard: read | 100, 109, 104 | 111, 104, 103 | 5%: met |
| Within one shard: write | 119, 130, 116 | 122, 116, 112 | 5%: met |

Routing costs nothing measurable. A request to an idle node has to wake its process, since that does not [poll](#polling). For a volume
that was idle for 1 ms, the gateway wakes the mirror at the same time as the owner.

A file tree with data shards on 20 nodes, through one mount with eight processes (0.5.0, loaded):

| `bench/trees` | whole | sharded | target |
|---|---|---|---|
| `links`: reads, MiB/s on 400 Mbit/s links | 45, 45, 45 | 125, 144, 146 | 3 links: missed in one run |
| `links`: sustained writes | 40, 41, 43 | 31, 36, 36 | |
| `capacity`, one run: the largest shard over the shard size, while the tree grows to five times a node's capacity | | 1.53 | 2: met |
| The same during random 4 KiB overwrites under three snapshots | | 1.06 | 2: met |

A small tree pays nothing measurable for that. In 11 alternating pairs of `bench/io --duration 1s --data-size 256M` with and without the offload's code,
four file jobs had median ratios of 0.92 to 1.04 for the rate, and 0.93 to 1.00 for the CPU time. Single pairs differed by half, so this does not resolve the target of 5%.

A rack in which one tree and one bucket of small objects hold 70% of the bytes (0.5.0, loaded):

| `bench/drain --shape skewed --before 3s` | drain ratio | target |
|---|---|---|
| `--nodes 20 --nodes-per-link 1 --link-rate 400mbit --copies 100 --data-size 3G`, one run | 1.33 | 1.5: met |
| `--data-size 5G --copies 240`, on 10 Gbit/s links | 1.81, 1.15, 1.30 | 1.5: missed in one run. Other work took all CPUs in the first and the third |

`bench/fleet --shards 50000 --directory /dev/shm` scans 1,000 nodes, 100,000 volumes and 50,000 further shards in 2.9, 3.1 and 2.7 s. With
5% of the nodes unresponsive it takes 4.4, 4.9 and 4.5 s, against a target of 5 s.

## Moves of keys

`bench/keys` moves a bucket of 3 million objects of 16 bytes, and a tree of 300,000 files of 100 bytes with four keys each, over loopback in tmpfs.
A neighbour writes 4 KiB every 2 ms to a disk on the source and the destination. The runs alternate with 88b1fc39, which handles keys
on the event loops as 0.4.0 does (loaded).

| | 88b1fc39 | 0.5.0 | target |
|---|---|---|---|
| Bucket: million keys a second | 0.65, 0.70, 0.60 | 1.73, 1.01, 1.37 | 1: met |
| Tree: million keys a second | 0.59, 0.54, 0.54 | 1.16, 1.01, 1.05 | 1: met |
| Bucket: µs per key of the event loops of both sources; of the destination | 1.57; 1.28 | 0.06; 0.48 | |
| Bucket: the neighbour's p99 before and during the move, ms | 0.7 to 11, 0.5 to 10, 2.2 to 25 | 0.4 to 4.6, 2.8 to 15, 2.6 to 12 | 1.5 times, or 1 ms more: missed |
| Tree: the same | 0.7 to 9.3, 0.5 to 8.7, 0.8 to 6.9 | 0.5 to 3.7, 3.3 to 8.6, 1.7 to 11 | The same: missed |

With twice the other load, the bucket reached 0.78 to 1.40 million and the tree 0.72 to 1.06. The destination's event loop is the [limit](key-transfer.md).

## Snapshots and backup

All in tmpfs, with disks of 960 MiB unless stated. The drain with five snapshots is [above](#other-settings).

| command | result | target |
|---|---|---|
| `bench/snapshots stall`: a writer's longest gap during each of 100 snapshots | Median 2.2 ms, p99 6.0, maximum 7.5; without a snapshot, 0.2, 3.9 and 4.3 | 10 ms: met |
| The same, `--shards 80` | 2.0, 8.1 and 8.2 ms; without, 0.4, 5.1 and 5.8 | 50 ms: met |
| `bench/snapshots delete --nodes 3 --racks 3 --repeats 1` | A neighbour's longest gap was 5.0 ms, and 4.1 in the next 15 s. The stores had shrunk by 1.1 of 1.9 GiB | 20 ms: met |
| `bench/snapshots head --nodes 3 --racks 3` (loaded): rates with 100 snapshots over those with none | 4 KiB writes 0.89 at depth 32 and 1.03 at depth 1; 4 KiB reads 1.03; 1 MiB reads 0.91 and writes 0.99 | 10%: missed for deep 4 KiB writes that all replace a snapshot's data |
| `bench/snapshots restore --data-size 480M` (loaded) | 364 to 436 MiB/s; 1,475 to 2,076 with 80 shards | |
| `bench/backup streams --data-size 4G --nodes 4`, 10 Gbit/s (loaded): full | Export 4.59, 4.60, 5.00 s; import 3.68, 3.94, 4.01 s | |
| The same, after 1% changed in runs of 64 KiB | Export 89, 94, 95 ms: 1.0% of the bytes and 2.0% of the time. Import 100, 112, 136 ms | 2% and 5%: met |
| `bench/standby tree` (loaded, `-O1`, loopback, in memory): a million files of 100 bytes, then 1% rewritten at random | Full export 3.23, 3.25, 3.49 s, and import 4.31, 4.36, 4.69 s. The increment has 0.7% of the bytes: export 1.20, 1.21, 1.24 s, and import 0.34, 0.36, 0.37 s | 5% of the time: **missed**, with 37% |
| The same, `--files 100000 --file-size 8192` | Full export 2.27, 2.39, 2.71 s; increment 35, 49, 52 ms, or 2% | |
| `bench/standby passes` (likewise): 10,000 empty disks and trees | A pass without changes 3.3, 3.7, 3.8 s; the first, which creates them, 93 s | 60 s: met |
| `bench/backup clones` (loaded): 128 MiB, 8 nodes, 1 Gbit/s | One clone 1.37, 1.39, 1.40 s; 20 clones 3.12, 3.17, 3.20 s | One copy over one link takes 1.07 s |
| The same with 512 MiB and 10 Gbit/s, five runs | One clone 0.51 to 0.55 s; 20 clones 3.35 to 5.66 s | 0.43 s |

## Tenant I/O

`bench/io --duration 1s --data-size 512M`, alternately with 0.2.0: four nodes on one disk, fio through a Unix socket, and wrk with signed
requests on 64 connections. A ratio is that of the medians, with the range of the three pairs of runs. Bold ones miss the limit of 5%
slower, as [12 of 34 jobs](tenant-io-after-fixes.md#the-complete-comparison) do. Ceph is Debian's 16.2.15 with two copies and
four OSDs under fio's rbd engine: the median of three runs on another day.

| job | per second | ratio to 0.2.0 | Ceph | target |
|---|---|---|---|---|
| NBD 4 KiB write, depth 1 | 2,512, 2,427, 2,566 | 0.98 (0.91–1.19) | 490 | 2,500: met in two |
| The same, beside a volume at depth 256 | 1,022, 988, 870 | **0.77** (0.76–0.81) | | |
| NBD 4 KiB write, depth 32 | 36,809, 36,219, 35,364 | 1.05 (0.90–1.08) | 6,326 | 35,000 |
| The same, 4 prefilled volumes | 62,051, 65,085, 65,262 | **0.93** (0.88–0.96) | 11,824 | |
| The same, 4 thin volumes | 58,698, 61,555, 63,198 | **0.93** (0.88–0.97) | | |
| NBD 4 KiB read, depth 1 | 5,604, 5,191, 5,382 | **0.95** (0.81–1.02) | 1,643 | 5,000 |
| The same, depth 32 | 45,735, 54,628, 50,330 | **0.86** (0.78–1.09) | 24,084 | 80,000: missed |
| NBD 1 MiB write, depth 8 | 1,042, 1,112, 957 | 1.29 (1.17–1.29) | 530 | 930 |
| NBD 1 MiB read, depth 8 | 1,863, 1,638, 1,763 | **0.90** (0.84–0.92) | | |
| S3 4 KiB get, cached | 161,082, 165,865, 194,226 | **0.86** (0.86–0.98) | | 140,000 |
| S3 4 KiB put | 46,840, 49,461, 49,107 | 1.08 (1.02–1.08) | | 25,000 |
| S3 1 MiB put | 2,252, 2,353, 2,171 | 0.97 (0.97–1.19) | | |
| S3 1 MiB get | 2,501, 2,869, 2,914 | 1.00 (0.87–1.10) | | |
| `fhv mount`, 4 KiB writes to one file by 16 threads | 18,966, 18,951, 20,867 | **0.92** (0.88–1.06) | | |
| `fhv mount`, 1 MiB writes to 8 files | 918, 868, 831 | **0.89** (0.81–0.95) | | |
| `fhv mount`, 1 MiB reads of 8 files | 1,430, 1,174, 1,571 | 1.28 (0.85–1.56) | | |

With the defaults, 8 s on 4 GiB, and before the last changes of 0.3.0,
four prefilled volumes took 55,436, 58,506 and 51,918 writes a second, and with 0.2.0 in turn 51,613,
63,470 and 51,625. One run on another VM gave 29,368. That misses the target of 60,000 sustained writes.
With 0.2.0, `bench/io --sustained` gave 73,859 on prefilled and 44,883 on thin volumes over 5 minutes, one run each.

| job | limit |
|---|---|
| 4 KiB write, depth 1 | The disk takes 56% of the time, because the two copies' flushes run in turn on one device. |
| 4 KiB write, depth 32 | Latency. A batch spends half of its time waiting for a log write and its flush. |
| 4 KiB read, depth 32 | The disk takes 290 µs of the 400 that the target allows; fio, the gateway and the owner add 290. |
| 1 MiB write | The disk, which both copies share. |
| Cached get; small put | CPU, in the gateway and in wrk's signing; the owner's one event loop. |

### vhost-user-blk

`bench/vhost --directory /dev/shm` drives one virtqueue with random 4 KiB requests, alternately through `fhv gateway vhost` and through
`qemu-storage-daemon` with its NBD client. No guest is involved. These are the ratios of their rates in three runs of 1 s, on a 32-vCPU
VM with a load average of 47.

| job | depth 1 | depth 32 | target at depth 32 |
|---|---|---|---|
| Reads | 1.62, 1.71, 1.09 | 1.65, 1.63, 1.60 | 1.5 |
| Writes | 1.55, 1.67, 1.50 | 1.26, 1.27, 1.43 | 1.5: missed |

### A nearly full node

`bench/overwrites --directory /dev/shm --duration 15s` overwrites random 4 KiB blocks at full speed, on nodes of 1 GiB with 85% live data.
Another volume has 200 writes a second. Two runs:

| measure | result | target |
|---|---|---|
| Overwrites per second | 6,967, 7,017 | |
| The other volume's p99 alone | 0.66, 0.68 ms | |
| Its p99 beside the overwrites | 1.16, 0.93 ms | twice: met |
| Its p99 beside 53,512 and 66,117 overwrites a second at 10% live data | 1.55, 1.93 ms | |

Ten minutes at 5,306 overwrites a second had no error (loaded, one run). Garbage collection and compactions yield their CPU only while
there are enough idle CPUs for [polling](#polling), so the p99 is higher on a busy host.

### Polling

An event loop polls for up to 1 ms before it sleeps. It starts once four in five waits between clients' messages are shorter
than 0.5 ms, if fewer threads are runnable than three quarters of the CPUs. The waits during a request count apart from
those between requests. It never polls when idle, for a transfer, on an
overloaded machine, with two CPUs, or for 10 ms after each chunk of a transfer. A polling loop uses a whole core; `FHV_POLLING=off` disables it.

Polling also stops while two volumes of a node, or two connections of an NBD gateway, each have 24 requests in progress. On
four volumes that costs about 12% of the writes and saves 45% of the CPU per write.

### File metadata

These are from the same runs as [tenant I/O](#tenant-io). The VM's host was short of CPUs during the second NFS run. GlusterFS 10.3 has two
replicas and its default caches, and ran on another day. The target is twice Gluster.

| job | per second | ratio to 0.2.0 | Gluster |
|---|---|---|---|
| `fhv mount`: stat, 1 process | 8,851, 11,082, 8,489 | 1.18 (1.10–1.51) | 5,011, 1,454 |
| The same, 16 processes | 33,111, 35,037, 29,074 | 1.15 (0.85–1.27) | 2.8, 2.4 million: missed |
| `fhv mount`: open, read 4 KiB and close | 4,614, 4,998, 4,622 | 1.35 (1.23–1.46) | |
| `fhv mount`: untar, entries | 379, 470, 392 | 1.08 (0.99–1.29) | |
| `fhv mount`: create, write 4 KiB and fsync, 1 process | 763, 915, 750 | 1.03 (0.88–1.27) | |
| The same, 16 processes | 4,408, 4,683, 4,402 | **0.82** (0.82–0.87) | 988, 928 |
| NFS: create, write 4 KiB and fsync, 1 process | 523, 273, 642 | **0.91** (0.44–1.12) | |
| The same, 16 processes | 3,547, 1,255, 3,505 | 0.97 (0.35–1.10) | |
| NFS: stat, 1 process | 3,462, 423, 3,879 | 1.01 (0.11–1.13) | |
| The same, 16 processes | 14,627, 8,053, 15,443 | **0.94** (0.56–0.96) | |

Gluster answers a stat from a cache that is up to 1 s old, as `fhv mount --cache-timeout 1s` does. The kernel's permission checks
[add requests](file-request-cost.md), so without spare CPUs, creates and stats are 30% to 35% slower than in 0.2.0.
All `fhv mount` figures are of 0.3.0, which needed one round trip less for most names in a path, and inspected fewer writes.

## RPC and TLS

`ninja -C build rpc_benchmark`, then `build/rpc_benchmark --tls`: one connection over loopback (loaded).

| measure | result |
|---|---|
| 4 KiB calls per second, depth 32 | 378,000 to 473,000 |
| 1 MiB calls of a transfer | 2,320 MiB/s, for 0.74 (0.57–0.81) CPU ms per call at both ends, of which 0.03 are on the receiver's event loop |
| Memory per idle connection, both ends | 31 kB |
| Connect, authenticate and call (0.2.0) | 0.57 ms; 0.15 ms without TLS |

## Store

With 100 million extents (`build/store_benchmark NEW_DIRECTORY age_100m`, loaded), the index takes 14.1 bytes per extent, or 0.34%
of 4 KiB extents (target: 0.5%). The process has 508 MiB resident after random I/O (target: 1 GiB). It starts in 0.15 s after a
checkpoint, and replayed 30,000 random writes in 5.0 s (target: 10 s). That store had 50 segments instead of a real one's 12,500.

While the store removes a large volume, on tmpfs (target: 20 ms):

| `build/stall_benchmark NEW_DIRECTORY` | longest write of another volume | event-loop CPU during it |
|---|---|---|
| `drop 70000` (segments, as many as 2.3 TB have), one run | 5.3 ms | 6.3 ms |
| `discard 12000000` (extents), three runs | 9.6, 6.1, 7.6 ms | 10.6, 7.1, 8.6 ms |

## Scale

All of these are figures of 0.2.0, on an idle 8-vCPU AMD EPYC VM unless stated.

| command | result | target |
|---|---|---|
| `bench/fleet --idle`: 1,000 nodes, 100,000 volumes | Start in 6.5 s; creation in 58 s | 120 s each |
| Its scan; with 50 nodes frozen | 3.1 to 3.4 s; 4.4 to 5.0 s, of which 2.5 s are the wait for them | 5 s |
| Its idle node with 300 roles | 24.6 MiB resident, 5.8 MiB of disk, 0.1% of a core | 25 MiB; 32 MiB |
| `bench/density`: 200 copies, 3 million objects | Every volume serves 0.8 s after a kill, with a warm page cache | 5 s |
| `bench/bucket-scale`: 10 million objects | Median get 0.20 ms, put 0.56 ms, list page 3.2 ms; 312 MiB per node | twice a small bucket's 0.17, 0.55 and 2.9 ms |
| fio on 3; 6; 12; 24 hosts of 2 vCPUs | 25,500; 47,300; 99,000; 202,000 durable 4 KiB writes per second | |
| `bench/scaling`: drains of 30; 100; 300; 1,000 nodes, on 32 vCPUs | 63; 69; 59; 95 s at 500 kbit/s, for a roofline of 30 s | ratio 1.5: missed; the last volume alone took 20 s of the 95 |

![Drain time, scan time, connections and memory per node, at 30 to 1,000 nodes](scaling.png)

A node has one event loop for its tenants, so run a node per disk.

### Buckets that split

These are figures of 0.5.0 with 12 nodes on a tmpfs, one gateway and 16-byte objects. Other work kept the machine's load at 25 to 110,
so compare only the alternating runs. [bucket-splits.md](bucket-splits.md#missed-targets) explains the misses.

| `bench/bucket-splits` | result | target |
|---|---|---|
| `--phases scale --range-objects 1048576`: 30 million objects, one run | Loaded in 593 s into 54 ranges, none above 100% of its split count; listed in 13 s; a rack with 1.5 GiB drained in 5.1 s; every object read back and compared in 106 s | |
| Its median listing page, and a small bucket's | 1.6, 1.8, 1.7 ms; 1.3, 1.3, 1.3 ms | twice |
| Its median get, and a small bucket's | 98, 75, 67 µs; 45, 45, 43 µs | twice: missed in one run of three |
| Its median put, and a small bucket's | 101, 99, 118 µs; 64, 64, 64 µs | twice |
| Its puts per second from 1,024 connections, and a whole bucket's | 135,000, 107,000, 98,000; 35,000, 35,000, 18,000 | three times; the medians' ratio is 3.05 |
| `--phases interruption --interrupted-objects 100000`: the longest put during a split; a move; neither | 11.5, 10.4, 9.0 ms; 7.7, 4.4 ms; 21.7, 5.5, 4.9 ms | a move's: missed |
| `--phases deletion --deleted-objects 1000000`: the first listing; the median of later ones | 67 ms; 1.6 ms | |
| The longest get of another bucket on that node meanwhile; afterwards | 5.6 ms; 7.0 ms | no stall |

### Old records

Nodes archive the records of deleted volumes and of volumes that moved away. On `fhv cluster up --nodes 3`, after
`fhv volume create --from` and `fhv volume delete` of 10,000 volumes (32-core VM, shared with other load). The last
column is after a restart, which archives at once, and was the same after 20 minutes without one:

| per node | no records | 10,000, just deleted | 10,000, archived |
|---|---|---|---|
| resident memory | 20 MiB | 57 MiB | 24 MiB; 30 MiB in the first seconds after a start |
| index on disk | 44 KiB | 2.7 MiB | 2.7 MiB |
| `fhv scan` of the three nodes | 0.02 s | 0.22 to 0.32 s | 0.01 to 0.02 s |

An archived record keeps a 48-byte entry in the index of names. Every archived record is read by an orchestrator's audit
(at its start, hourly, and after a node's restart, with retries up to 5 minutes apart), by `fhv node retire`, by the creation of more than 256 volumes at
once, and by any scan while enough nodes are unresponsive to hide a volume.

## Bucket features

Version 0.5.0 on a loaded 32-core VM, in tmpfs. `bench/bucket-features --objects 1000000` ran once. Times are medians of 100 calls in milliseconds, of which boto3 takes most.

| operation | 8,000 objects | 1 million objects |
|---|---|---|
| HeadObject; during an expiry | 1.21; 1.37 | 1.21; 1.39 |
| PutBucketPolicy; GetBucketPolicy | 1.42; 1.02 | 1.38; 0.92 |
| Put, get and delete of a version; a delete marker | 1.25, 1.28, 1.25; 1.21 | 1.24, 1.27, 1.43; 1.24 |
| PutObjectTagging; PutObjectRetention; GetObjectAttributes | 1.49; 1.44; 1.37 | 1.49; 1.52; 1.25 |
| A listing of 100 versions | 8.9 | 10.1 |
| Expirations per second, in one range | 5,000 | 3,400 |

These features also slow down a bucket that uses none. The builds before and after them were timed alternately with wrk on 64 connections,
in four series of five pairs of 1 s. The table has the range of the series' median ratios.

| request | rate | CPU per request | target |
|---|---|---|---|
| Put of 4 KiB | 2 to 5% lower | 1 to 5% higher | 5% |
| Cached get of 4 KiB | 3 to 6% lower | 2 to 5% higher | 5%: missed in one series |
| Uncached get of 512 bytes | 4 to 11% lower | 7 to 11% higher | 5%: missed |

## Tenants

Version 0.5.0, loaded. `bench/tenants` runs 600 nodes in tmpfs with 100,000 volumes of 5,000 tenants, of which the largest has 11,082. It
writes to 5,000 disks, and checks every reported count.

| command | seconds | target |
|---|---|---|
| `fhv tenant list` | 1.25, 1.22, 1.23 | 5: met |
| `fhv tenant usage` of the largest tenant | 0.28, 0.25, 0.26 | 5: met |
| `fhv tenant usage` of the smallest | 0.18, 0.19, 0.19 | 5: met |
| `fhv tenant suspend`; `resume`, of the largest | 3.5; 3.6 | |

## A rack's loss during a drain

One run each of [`bench/outage-hosts`](../../docs/internals/outage-benchmark.md#on-separate-machines) on 100 hosts with a tunnelled network, whose processors differ by up to a factor of two.
Tenants sent about 6,000 requests a second to volumes of all three kinds. One rack lost power for 33 s while another was drained. The first ran `5fef6487` with the
[rack check and the order of catch-ups](restart-order.md). The second ran `7681cd8b`, built with `-O1`, and its p99 is that of all volumes that kept their generation. [The journal](rack-loss-on-separate-hosts.md) has the other runs.

| measure | 600 nodes, 46,270 volumes, 285 gateways, 2 vCPUs per host | 2,000 nodes, 60,000 volumes, 1,119 gateways, 3 vCPUs | target |
|---|---|---|---|
| Failed requests; wrong blocks | 0; 0 in 112 GiB | 0; 0 in 35 GiB | 0 |
| Longest request to the failed rack's volumes: during the outage; at its return | 3.4 s; 3.1 s | 3.5 s; 13.8 s | 3 s: missed |
| Volumes with a request over 3 s | 3 | 3; 56 | |
| Failovers of volumes with no member in either rack, from the start of the drain | 0 | 0 | 0 |
| p99 of those volumes: before; during the outage; after it | 54; 52; 57 ms | 150; 159; 204 ms | twice that before |
| Drain, part of which waits for the failed rack | 7,009 volumes and 11.9 GiB in 59 s | 9,066 volumes and 3.8 GiB in 93 s | |
| Scan with the drained rack silent | 2.0 s | 5.6 s | |

4,000 nodes on 200 hosts started, and a scan of their 238,866 volumes took 11 s. That run then [collapsed when 2,200 gateways opened their volumes](full-size-run.md), before
its drain. The cause is fixed, but only the run with 2,000 nodes has tested that.

These ran on one loaded 32-vCPU VM, once each.

| command | result | target |
|---|---|---|
| `bench/outage overload --nodes 60 --volumes 2000 --tenant-iops 600 --duration 60s --data-size 100M --window 9s` | Of 8,199 requests a second, 5,728 complete, against a capacity of 4,247. No failover. The p99 is 61 ms before and 59 ms afterwards | 80% of the capacity |
| A rack's loss during a drain with 120 nodes, 17 Mbit/s per six of them, and 8,000 disks that each write 4 KiB every 4 s; `-O1` | No error and no unrelated generation. The longest request takes 3.2 s. The unrelated p99 rises from 12.5 to 60 ms | 3 s and twice the p99: [missed](drain-start-rate.md#telling-jitter-from-load) |
| A restart of 100 nodes under 1,000 gateways: 6,800 disks on 8 CPUs; 2,000 on 8; 2,000 on 5 | Every disk serves after 13.4; 3.1; 2.0 s | 30 s |

## Faults

These failover times are of 0.2.0.

`bench/faults` ([method](../../docs/internals/fault-tests.md)): 12 nodes with 1 Gbit/s links on an otherwise idle 8-vCPU AMD EPYC VM. One node
owns 200 disks, of which 8 hold 128 MiB and the others 0.2 MiB; each gets 6 requests a second. A time runs from the fault
to the acknowledgement of a write that is sent after it, and is that of the slowest volume. Three faults of each kind:

| fault | small volumes | large volumes | target |
|---|---|---|---|
| None (the cost of the measurement) | 0.13 to 0.32 s | 0.10 to 0.29 s | |
| Crash | 0.20 to 0.47 s | 0.16 to 0.38 s | 0.5 s |
| Freeze | 2.34 to 2.48 s | 2.30 to 2.33 s | 3 s |
| Partition | 2.38 to 2.48 s | 2.30 to 2.40 s | 3 s |
| Power loss | 2.33 to 2.46 s | 2.31 to 2.37 s | 3 s |

| measure, one run | result | reference |
|---|---|---|
| Bytes received by the node after 30 s away | 38 MB | 292 MB were written, mostly as overwrites; the limit is 795 MB |

The next figures are from an `-O1` build on one loaded 32-core VM, with `bench/outage SCENARIO --nodes 10 --racks 5 --nodes-per-link 1 --link-rate 200mbit
--volumes 300 --data-size 4G --tenant-iops 100 --generators 2 --window 3s`. The first two rows have seeds 1 to 3, and [partly miss their targets](repair-start.md).

| scenario | result | reference |
|---|---|---|
| `host-loss` | Copies in two racks after 11.1, 15.5 and 16.5 s | Targets 15.3, 18.5 and 15.2 s. The busiest sender alone needs 6.0, 9.9 and 11.7 s |
| `drain-host-loss` | The drain takes 20.5 to 24.4 s | Roofline 9.3 to 10.3 s, and 13.5 to 16.3 s with the repair; target 20.9 to 22.0 s |
| `reboot --nodes 5 --link-rate 4mbit --volumes 60 --data-size 1G --tenant-iops 4 --duration 75s` | The host receives 1.9 MB, and all copies are complete 6.9 s after its return | It held 367 MB, whose repair needs 183 s |
| `restart --nodes 24 --racks 6 --volumes 1800 --data-size 100M` | Volumes with both copies serve within 1.0 s. `fhv node skip` resumes the others in 0.2 s | Target 30 s |

A slow host, with the same build and machine: `bench/outage SCENARIO --nodes 10 --racks 5 --nodes-per-link 1 --link-rate 1gbit --volumes 200 --generators 2`. Each figure is from one run, and no run marked a wrong host.

| scenario | named after (target 10 s) | p99 afterwards, against that before (target 2) |
|---|---|---|
| `slow-host --fault link --drain --tenant-iops 4000` | 4.8 s | 1.25 |
| `slow-host --fault disk`; `loss`; `cpu` | 5.0; 6.6; 6.2 s | 0.56; 1.14; 1.19 |
| `slow-destination --severity 10`, twice; `50` | 6.2, 6.1; 7.4 s | 3.4, 2.7; 2.5 during the drain, which [misses the target](slow-hosts.md#results). A healthy destination gave 4.9 and 2.3 |

### Audit

Of 15 runs, 14 were clean. `campaign --seed 9416` hung, because a detached disk could not be attached during a partition
([K16](../bugs/failure-detection/k16.md), fixed in 0.4.0, where that seed passes unattended). No run recorded a lost write or a wrong answer.
[fault-tests.md](../../docs/internals/fault-tests.md) defines the checks. `LOAD` stands for
`--heavy --idle-volumes 8 --drain-rack r0 --drain-rack r1 --drain-rack r2`, and `ALL` for `--sharded-disks 2 --bucket-shard-size 2M
--abandoned-writes --clones`.

- **One machine:** 9 runs of `bench/scenario` on a shared 32-core machine, with 271 faults: each of the 21 kinds at least 6 times.
  - `campaign --nodes 8 --racks 4 --volumes 3 --rounds 2 --compound LOAD ALL`, with `--seed 301 --all-operations` and with
    `--seed 302 --link-rate 300mbit`.
  - `campaign --seed 9416 --nodes 5 --volumes 3 --rounds 2 --compound --heavy --offline-probability 0.5 --all-operations ALL
    --bucket-shard-size 4M`. It continued once the partition was ended by hand, and the table includes it.
  - `upgrade --previous-fhv PATH LOAD --clones`, with seeds 303 and 304: 16 nodes were upgraded from 0.2.0 during drains.
  - `names --seed 305`, and S1 to S3 below.
- **Separate machines:** 6 runs on up to thirteen 2-vCPU VMs, 2 ms apart, with the clients on an 8-vCPU VM.
  - `record --seed 311 --volumes 6 --keys 64 --seconds 235 LOAD --drain-rack r3 ALL --all-operations`, against 24 nodes on 12 hosts. It had
    5 crashes, 2 freezes, 7 partitions, 5 power losses (2 of all hosts), a retirement, 2 clock jumps, a slow disk, a period of lost,
    duplicated and reordered packets, and a killed orchestrator every 47 s.
  - `record --seed 313 --volumes 6 --keys 64 --seconds 80 LOAD`, while 12 nodes were upgraded from 0.2.0.
  - The load of `names`, while 6 of 14 hosts were cut off for 44 s, and S1 to S3 below.

| promise | checked | one machine | separate machines |
|---|---|---|---|
| | Requests | 768,543 | 387,350 |
| | NBD; FUSE; NFS; S3 | 524,588; 124,805; 57,860; 57,368 | 262,751; 68,810; 26,063; 28,417 |
| | To sharded disks | 245,783 | 61,242 |
| | Rack drains; offline moves; other moves | 31; 187; 656 | 37; 61; 558 |
| | Generation changes (of roots) | 4,605 | 3,706 |
| | Crashes; freezes of mounts | 33; 75 | 16; 31 |
| P1 | Acknowledged writes, none lost; equal copies at the end | 349,641 | 185,832 |
| P2 | Refused writes, none visible | 11,863 | 4,402 |
| P2 | Stale verbs: refused; unanswered | 259; 12 | 201; 3 |
| P2 | Takeovers of a disk, with no write of the fenced host | 221 | 89 |
| P2 | Puts with a revoked or rotated key, all refused | 37 | 16 |
| P3 | Reads, all linearizable | 389,336 | 190,318 |
| P3 | Writes from closed NBD connections, none over a later write | 4,570 | 1,822 |
| P4 | Scans, none with two authoritative copies | 2,886 | 850 |
| P5 | Detachments, with no request served | 97 | 100 |
| Snapshots | Each complete, crash consistent, and unchanged when read again | 675 | 251 |
| Restores | Completed; killed; reads, each of one whole snapshot | 581; 225; 2,256 | 200; 47; 554 |
| Clones | Served; killed commands; reads, each equal to the snapshot | 426; 116; 1,028 | 185; 45; 444 |
| Imports | Completed; killed; reads, each of one whole snapshot | 252; 105; 718 | 68; 22; 178 |
| Names | Attempts to create or delete a volume or bucket, no name used twice or revived | 1,121 | 347 |
| Names | ListBuckets, none without an existing bucket | 2,558 | 811 |

S1 to S3 ran with `--sharded-disks 20 --sharded-buckets 4`, and no retrying client saw an error.

| run | one machine | separate machines |
|---|---|---|
| `s1` | 224 volumes on the frozen node | The same, frozen with seeded moves but not just after a vote |
| `s2` | With `--link-rate 4mbit`: 878 concurrent moves, 23.9 s, 1.03 bytes sent per byte, no false failover | With 40 Mbit/s for ten nodes: 766 moves, 14.2 s, 1.06 bytes, no false failover |
| `s3` | 600 nodes, 50,524 volumes, 584 moves in flight: scanned in 5.0 s, drained 8.6 s after the loss | 120 nodes, 10,524 volumes, 578 moves: 0.8 s and 4.7 s |

The audit does not cover:

- S3 at its stated size on separate machines. With 50 nodes on each 2-vCPU VM, creating the volumes saturated the CPUs and
  caused thousands of failovers, and the run was stopped after 3 minutes.
- A physical power loss. Unsynced direct writes survive the emulated ones.
- Flipped bits under recorded load, closed NFS and S3 connections, and detachments of single shards.
- Full or hung disks, failed fsyncs and old disks on separate machines, and faults of the clients' machine.
- Linux's NFS client, mounts with `--cache-timeout`, shared or partial locks, quotas, permissions and shared attachments.
- A client that stays connected during a restore, reads of a tree during its restore, exports during faults, and accepted losses.
- Archived records and expired tombstones.

## Snapshots of disks

These are figures of 0.3.0, in tmpfs.

| command | result | target |
|---|---|---|
| `bench/snapshots stall`: a writer's longest gap during each of 100 snapshots of a disk | At most 7.5 ms, or 8.2 with `--shards 80` | 10 and 50 ms: met |
| `bench/snapshots restore --data-size 480M` (loaded) | 364 to 436 MiB/s; 1,475 to 2,076 with 80 shards | |
| `bench/backup streams --data-size 4G --nodes 4` (loaded): a disk over 10 Gbit/s | A full export takes 4.6 s and its import 3.9 s. After 1% has changed, 2% of that | 5%: met |

## Costs of a node

These are figures of 0.3.0.

| command | result |
|---|---|
| `build/store_benchmark NEW_DIRECTORY age_100m` (loaded) | With 100 million extents, the index takes 14.1 bytes for each, and the process 508 MiB. It starts in 0.15 s after a checkpoint, and replays 30,000 random writes in 5.0 s |
| `build/rpc_benchmark --tls` (loaded) | One connection over loopback carries 378,000 to 473,000 calls of 4 KiB a second. An idle one takes 31 kB at both ends together |
| `bench/overwrites --directory /dev/shm --duration 15s` | A node with 85% live data takes 7,000 random overwrites a second. Another volume's p99 rises from 0.7 to 1.2 ms |
| Creating and deleting 10,000 volumes on three nodes (loaded) | Once archived, their records add 4 MiB of memory and 2.7 MiB of disk to each node, and nothing to a scan |

## Tenant I/O before the profile-guided build

Medians and ranges of three alternating runs of `bench/io --repeats 1 --duration 1s --data-size 512M` on an idle VM, before the lookup grants and the
[profile](profile-guided.md). Bold figures are below all three of 0.4.0.

| job | 0.5.0 | 0.4.0 | peer |
|---|---|---|---|
| NBD 4 KiB write, depth 1 | 2,214 (2,087–2,251) | 2,240 (2,005–2,394) | Ceph: 490 |
| The same, depth 32 | **30,012** (26,995–32,726) | 32,013 (30,077–35,789) | Ceph: 6,326 |
| The same, 4 prefilled volumes | 62,206 (51,559–63,948) | 57,915 (53,115–64,530) | Ceph: 11,824 |
| NBD 4 KiB read, depth 1 | 5,031 (5,026–5,405) | 5,034 (4,315–5,721) | Ceph: 1,643 |
| The same, depth 32 | 45,376 (42,597–52,304) | 42,823 (40,601–47,042) | Ceph: 24,084 |
| NBD 1 MiB write, depth 8 | **709** (693–756) | 729 (727–897) | Ceph: 530 |
| NBD 1 MiB read, depth 8 | 1,475 (1,276–1,592) | 1,422 (1,286–1,502) | |
| S3 4 KiB put | **39,912** (38,844–41,403) | 42,492 (41,375–47,750) | |
| S3 4 KiB get, cached | 166,429 (147,192–168,971) | 181,496 (160,030–196,759) | |
| S3 1 MiB put | **1,877** (1,843–1,908) | 2,205 (2,085–2,225) | |
| S3 1 MiB get | 3,117 (2,314–3,368) | 2,626 (2,529–2,811) | |
| S3 listing of 1,000 keys | 605 (542–762) | 460 (433–682) | |
| Mount: `stat` | **5,907** (5,899–6,749) | 7,130 (6,403–7,835) | Gluster: 5,011, 1,454 |
| The same, 16 processes | 24,927 (24,072–26,445) | 24,681 (24,525–25,266) | Gluster: 2.8, 2.4 million |
| Mount: create, write 4 KiB and `fsync`, 16 processes | **2,986** (2,706–3,065) | 3,538 (3,218–3,559) | Gluster: 988, 928 |
| Mount: 1 MiB writes to 8 files | 842 (651–847) | 825 (693–888) | |
| Mount: 1 MiB reads of 8 files | 1,000 (992–1,224) | 1,098 (833–1,471) | |
| NFS: `stat`, 16 processes | 12,324 (10,846–15,959) | 13,686 (11,839–14,255) | |
| NFS: create, write 4 KiB and `fsync`, 16 processes | 3,052 (2,834–3,144) | 2,814 (2,753–3,279) | |
| NFS: 1 MiB writes to 8 files | 781 (724–973) | 781 (758–953) | |
