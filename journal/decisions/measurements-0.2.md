# Measurements up to release 0.2.0

The full tables, with the methods and limits as they were then. [performance.md](../../docs/performance.md) has the current figures.

The figures for the store's keys and the fleet's size were taken before the store began to rewrite its index manifest
on each change, which adds two fsyncs to each checkpoint and compaction.

## Drain

`bench/drain --link-rate 35mbit --data-size 7600M --seed N` ([method](../../docs/internals/drain-benchmark.md)) at `5bcf6ec`: 100 nodes, 800
copies of all three kinds in the rack, a roofline of 20.2 s and a source limit of 182 s. The senders were
evened out beforehand. Hardware: a 32-vCPU AMD EPYC VM with one virtio disk and no other job. The nodes and
their emulated links use 19 to 21 cores at 35 Mbit/s, so that VM cannot run 100 nodes at the reference rate of 100 Mbit/s.

| measure | seed 91 | seed 92 | seed 93 | target |
|---|---|---|---|---|
| Drain ratio | 1.36 | 1.40 | 1.40 | 1.3: missed |
| Holder limit; busiest destination's limit, over the roofline | 0.97; 1.09 | 0.93; 1.11 | 0.93; 1.12 | |
| Tenant p99 during / before: moved volumes | 1.34 | 1.38 | 1.40 | 1.5 |
| The same, unmoved volumes | 1.48 | 1.52 | 1.49 | 1.5: just met in two |
| Tenant median, unmoved volumes: before; during | 4; 29 ms | 3; 28 ms | 4; 26 ms | |
| Longest interruption of 6 to 9 sampled volumes: median; maximum | 83; 138 ms | 78; 91 ms | 52; 216 ms | p99 10 ms: missed. Maximum 1 s: met |
| The longest gap with no drain: median | 19 ms | 18 ms | 20 ms | |
| Detach to attach of all 800 volumes: median; p99 | 24; 70 ms | 25; 72 ms | 24; 70 ms | |
| Bytes sent per allocated byte | 1.01 | 1.01 | 1.01 | 1.1 |
| False failovers, tenant errors, wrong blocks | 0 | 0 | 0 | 0 |

In a traced run the links carried 1.13 bytes per moved byte, with headers, acknowledgements, tenants and probes. They were 92%
busy, because the pacer keeps their queues short, which gives 1.23. The rest was the last volumes, on otherwise idle links.
A handoff's messages each wait a few milliseconds in those queues.

With `--kinds block`, timed alternately with the baseline `be85e26`, which has no `--spread`. The VM also ran light other load:

| seeds 71, 72, 73 | drain ratio | tenant p99 ratio: moved | unmoved | longest interruption |
|---|---|---|---|---|
| `be85e26` | 2.28, 1.91, 2.47 | 14, 19, 14 | 4.4, 4.6, 4.3 | 1.4, 1.8, 1.7 s |
| `153e56f` | 1.50, 1.43, 1.44 | 2.67, 1.42, 1.46 | 2.22, 1.43, 1.47 | 0.26, 0.08, 0.09 s |

The pacing costs CPU: 21 to 24 busy cores against 14 to 18. Variants with all three kinds, each run with another seed. The
first of three runs, and the last row, are at `7508a68`:

| variant | ratio | target | tenant p99 ratio: moved; unmoved | longest interruption |
|---|---|---|---|---|
| `--no-spread` (holder limit 1.20) | 1.44 | 1.3: missed | 1.4; 1.4 | 0.14 s |
| `--link-rate 20mbit --data-size 4400M` | 1.40 | 1.3: missed | 1.3; 1.5 | 0.33 s |
| `--link-rate 50mbit --data-size 10800M` | 1.40 | 1.3: missed | 1.4; 1.5 | 0.10 s |
| `--link-rate 100mbit --data-size 6500M --nodes 30 --copies 240` | 1.27 | 1.3 | 1.4; 1.7 | 0.04 s |
| `--shape largest-volume-bound --data-size 3950M` | 1.34, 1.62, 1.29 | 1.3: met in one | 1.2 to 1.4; 1.3 to 1.5 | 0.34 s |
| `--fault kill-node --fault replace-orchestrator --fault duplicate-drain` | 1.39, 1.47, 1.46 | 1.6 | 1.3 to 1.4; 1.5 | 0.13 s |
| `--fault slow-host` | 1.37, 1.37, 1.33 | 1.6 | 1.6 to 2.3; 1.5 to 1.8 | 1.2 s |
| `--fault hot-volume` | 1.69 | finishes | 5.5; 1.5 | 2.6 s |
| `--link-rate 20mbit --data-size 4400M --nodes 600 --nodes-per-link 6` | 1.84 | 1.3: missed | 2.9; 2.6 | 0.24 s |

None broke a promise, showed a tenant an error or sent over 1.04 bytes per byte. A volume of the largest size needs its
destination's whole link, so any other traffic there delays the drain.

`bench/io handoff_interruption` moves a disk 200 times under a continuous 4 KiB writer, on four unthrottled nodes of an
otherwise idle 8-vCPU AMD EPYC VM. Three runs, alternating with `e3471d8`, of builds that also wrote a trace:

| longest gap per move, ms | `9a2bd74` | `e3471d8` | target |
|---|---|---|---|
| median | 4.2, 3.9, 3.3 | 6.2, 6.2, 5.4 | |
| p99 | 8.9, 8.6, 7.0 | 15.5, 13.1, 10.7 | 10 |
| maximum | 12.5, 9.6, 9.0 | 18.3, 14.3, 12.4 | 1,000 |
| p99 of equal periods with no move | 7.9, 6.7, 5.3 | 15.9, 7.4, 9.3 | |

The gap across the handoff itself is 3 ms at the median; most longer ones are waits at the shared disk. On a throttled link
the target is missed with or without a move: at 35 Mbit/s a tenant's 256 KiB write takes 61 ms per hop, and later writes
wait for it. With 24 writers (`--nodes 24 --racks 8 --copies 240 --link-rate 35mbit --data-size 1770M --probe-count 24
--probe-interval 12ms --directory /dev/shm`, seeds 3 and 4, on that VM), the longest gap had a median of 75 and 76 ms and a
maximum of 213 and 188 ms, against medians of 55 and 43 ms before the drain.

## Tenant I/O

`bench/io 'disk_*' 'nbd_*' --duration 2s --data-size 1G` at `8cd001c`: four nodes on one disk, and fio through a Unix socket.
Hardware: an otherwise idle 32-vCPU AMD EPYC VM with one virtio disk. Rates are the median (minimum–maximum) of three runs,
and the other columns are medians. CPU is that of the nodes and the gateway, polling included. Ceph is Debian's 16.2.15 with
two copies and four OSDs on the same VM, under fio's rbd engine: the median of three runs of 2 s.

| NBD job | per second | p50; p99; p99.9 in ms | CPU s per million | disk bytes per byte | Ceph | target |
|---|---|---|---|---|---|---|
| 4 KiB write, depth 1 | 2,306 (2,275–2,438) | 0.42; 0.65; 1.2 | 1,287 | 8.3 | 490 | 2,500: missed. p99 0.9 ms: met |
| the same, depth 32 | 31,786 (29,730–33,524) | 0.91; 2.8; 6.8 | 96 | 4.6 | 6,326 | 35,000: missed |
| the same, Zipf 1.1 offsets | 35,557 (29,882–37,881) | 0.84; 1.8; 5.0 | 86 | 4.5 | | |
| the same, 4 prefilled volumes | 66,190 (63,137–66,371) | 1.9; 3.9; 7.2 | 50 (50–51) | 2.1 | 11,824 | CPU 50: just met |
| the same, 4 thin volumes | 62,143 (58,597–65,112) | 2.0; 4.2; 6.5 | 53 | 2.2 | | CPU 50: missed |
| 4 KiB read, depth 1 | 5,340 (5,175–5,565) | 0.18; 0.29; 0.55 | 563 | | 1,643 | 5,000: met |
| the same, depth 32 | 50,465 (43,962–55,042) | 0.60; 1.2; 1.8 | 59 | | 24,084 | 80,000: missed |
| 1 MiB write, depth 8 | 875 (730–924) | 8.8; 17; 21 | 3,582 | 2.1 | 530 | 930 (95% of the roofline): missed |
| 1 MiB read, depth 8 | 1,792 (1,404–1,869) | 4.4; 7.2; 12 | 1,147 | | | |

The disk in the same runs. Both copies share it, so the roofline for writes is half of its rate.

| job | depth 1 | depth 32 |
|---|---|---|
| durable 4 KiB write | 6,273 (6,263–6,319) | 57,286 (43,041–62,635) |
| 4 KiB read | 15,177 (11,525–16,054) | 99,961 (90,604–116,991) |
| durable 1 MiB write, depth 8; the same to a new file | 1,958 (1,549–2,025); 1,522 (1,365–1,681) | |

The misses, with the stages from [traces](block-io-path.md#third-round) on an 8-vCPU VM:

| job | roofline | bottleneck |
|---|---|---|
| 4 KiB write, depth 1 | 0.16 ms on the disk, plus the hops | The disk takes 56% of the time, because the two copies' flushes run in turn on one device. Waking fio takes 12%, and the six hops the rest. The 2,500 assume a disk with 7,346 writes/s; scaled to this one they are 2,135. |
| 4 KiB write, depth 32 | 28,600 for two copies without batching; about 250,000 by bandwidth | Latency. A batch spends half of its time waiting for a log write and its flush. A growing log also writes as many zeros ahead as data. |
| 4 KiB read, depth 32 | 99,961, at 0.32 ms per read | The target leaves 0.08 ms for fio, the gateway and the owner, which each have one thread and together add 0.3 ms. Holes, which need no disk, read at 92,000 to 112,000 per second with fio saturated. |
| 1 MiB write | 979 over written blocks; 761 over new ones | The disk. It is thinly provisioned, and in 2 s the log grows mostly into new blocks. The three runs reached 89%, 91% and 94% of the first roofline. |
| CPU per million writes on one volume | | Three event loops [poll](measurements-0.5.md#polling). |

A depth-1 writer beside a depth-256 volume on the same two nodes gets 742 (617–819) writes/s with a p99 of 3.1 ms, and that
volume 33,827 (29,271–34,199). This ran at `44b1481` with `--data-size 512M`, on a second such VM.

Each 4 KiB that fio writes is new random data with a checksum, and the run ends by reading the prefilled volumes back and
comparing both copies of all. `bench/io --help` lists the jobs; `--fhv A --fhv B` times two binaries alternately.

### Sustained writes

`bench/io --sustained`: 4 KiB writes at depth 32 on each of four volumes for 5 minutes, with checkpoints, compaction and
garbage collection. One run met the target of 60,000 writes/s, and none that of 50 CPU seconds per million. The 32-vCPU rows
ran in turn at `5bcf6ec` on the drain's VM, and each other row on an idle AMD EPYC VM of its own. The hosts' load varies, so
the rows do not compare thin with prefilled volumes.

| volumes; vCPUs; runs | writes/s | p99; p99.9 in ms | CPU s per million | disk bytes per byte |
|---|---|---|---|---|
| prefilled, 4 GiB; 32; one | 73,859 | 4.8; 9.1 | 53 | 2.6 |
| thin, 4 GiB; 32; one | 44,883 | 13; 19 | 72 | 2.6 |
| prefilled, `--data-size 2G`; 8; three | 40,260 (35,273–41,473) | 7.4; 11 | 86 | 2.5 |
| thin, `--data-size 2G`; 8; three | 49,603 (44,476–51,257) | 5.9; 9.2 | 70 | 2.5 |

The roofline by bandwidth is about 200,000. The limit is the latency of a batch through fio, the gateway, the owner, the
mirror and a flush, with the event loops about half busy: the 32-vCPU VM took 45,000 to 100,000 writes/s in runs of
3 s, depending on the minute. Garbage collection, checkpoints and compaction share the same loops and disk.

Garbage collection rewrites a seventh of a byte per byte and copy here, where the disks are less than half full. On a disk
that is three quarters full it rewrites [a third](../../docs/internals/formats.md#space), and the rate is lower.

### Cores and nodes

A node has one event loop, so more cores add no throughput; run a node per disk. The four prefilled volumes with
`--node-cpus N --duration 1500ms --data-size 128M`, three runs on a 32-vCPU VM:

| cores per node | 1 | 2 | 4 |
|---|---|---|---|
| writes/s | 59,179 (57,684–62,532) | 59,682 (59,581–59,786) | 57,570 (54,510–59,264) |

Throughput grows with the number of hosts. Each was a 2-vCPU VM on a tunnelled network with TLS, and ran a node, a gateway,
and `fio --ioengine=nbd --rw=randwrite --bs=4k --iodepth=128 --refill_buffers` for 6 s on a 1 GiB thin volume that it owned and
the next host mirrored. The sum of all hosts' rates, three runs:

| hosts | 3 | 6 | 12 | 24 |
|---|---|---|---|---|
| thousands of writes/s | 25.5 (24.2–28.9) | 47.3 (46.2–56.1) | 99 (96–112) | 202 (189–207) |

## File trees

`bench/io 'disk_write_1m*' 'file_*' 'nfs_*' 'gluster_default_*' --duration 1500ms --data-size 2G`: four nodes on a 32-vCPU AMD
EPYC VM with one virtio disk and no other job, at commit `9a2bd74`. Its host had other tenants. Cells are operations per
second in two runs, in order; a third passed its time limit and left no figures. The peer is GlusterFS 10.3, replica 2, with
its default caches and write-behind. The NFS client is libnfs, which caches nothing. The target is twice Gluster.

| job | `fhv mount` | NFS | Gluster |
|---|---|---|---|
| create, write 4 KiB, fsync; 1 process | 741, 671 | 130, 630: met in one | 187, 175 |
| the same, 16 processes | 4,654, 4,735 | 2,871, 4,091 | 988, 928 |
| untar of 1,600 headers, entries | 352, 311 | 319, 274 | 152, 124 |
| stat of one of 2,048 files; 1 process | 5,575, 6,576: missed | 3,005, 3,215: missed | 5,011, 1,454 |
| the same, 16 processes | 23,170, 26,356: missed | 12,429, 14,749: missed | 2.8, 2.4 million |
| durable 4 KiB overwrite, 16 threads in one file | 17,287, 21,628 | | |

- Gluster answers a stat from a cache that is up to 1 s old, so its rate follows its hit ratio. With the same kind of cache
  (`--cache-timeout 1s`), one process on `fhv mount` reaches 154,988 and 78,310 stats/s.
- Without a cache, a stat on `fhv mount` is one confirmed read and two exchanges with the kernel. On an 8-vCPU VM those take
  74 µs and 24 µs each, which is a roofline of 8,200 per second. With 16 processes the mount's one thread is the limit, and
  spends 40% of its time waking them. libnfs sends a LOOKUP and a GETATTR, each a confirmed read over six socket hops.
- An untar takes about four durable round trips per file and one read per path component. Gluster does not make it durable.
- The create jobs predate the mount's fsync handler, which adds one exchange with the kernel per file.

Durable 1 MiB writes in the same runs, in MiB/s. Both copies share the disk, so the roofline is half of fio's rate on a
prewritten file at depth 8. The target is 80% of it.

| job | 1 file | 8 files | share of the roofline |
|---|---|---|---|
| `fhv mount` | 195, 239 | 800, 696 | 85%, 98% |
| the same from a buffer that is not page-aligned | | 817, 643 | 87%, 91% |
| NFS | 282, 185 | 766, 653 | 82%, 92% |
| Gluster | | 223, 187 | |
| fio on the disk: prewritten; a new file | | 1,877, 1,416; 1,712, 1,181 | |

The disk's rate varies by a third within a minute, so the shares are approximate. With eight writers the disk is the limit.
One writer is bound by latency: the gateway, the owner, the mirror and the disk handle each write in turn.

A million files, moved over 100 Mbit/s links on an 8-vCPU AMD EPYC VM, one run each, before the present pacing
(`pytest -s -m large tests/integration/test_file_scale.py`). The link share is allocated bytes over what the link could
carry in that time; the target is 80%, and it can exceed 100% because keys are compressed. The longest write is that of a
client that writes every 2 ms during the whole move.

| tree | allocated | listing | move | link share | longest write; in an empty tree |
|---|---|---|---|---|---|
| 1,000 directories of 1,000 files of 1 KiB | 1,193 MB | 2.3 s | 96 s | 100% | 43 ms; 2.9 ms |
| one directory of a million empty files | 154 MB | 1.9 s | 6.3 s | 195% | 15 ms; 3.5 ms |

The destination's event loop spends about 1 µs per key, which limits a directory of empty files on links above 130 Mbit/s.

## Buckets

`bench/io 's3_*' --duration 2s`: four nodes, and wrk with signed requests on 64 connections, in the two runs of the previous
section. CPU is that of the nodes and the gateway, polling included.

| job | per second | p50; p99 in ms, second run | CPU s per million | target |
|---|---|---|---|---|
| 4 KiB get, cached | 66,540, 131,729 | 0.50; 17 | 246, 98 | 140,000: missed |
| 4 KiB put | 32,296, 34,305 | 2.1; 6.7 | 321, 365 | 25,000 |
| the same, 1 connection | 292, 1,632 | 0.56; 0.91 | 2,449, 1,759 | |
| 1 MiB put | 1,395, 1,219 | 58; 147 | 5,280, 5,798 | 80% of the roofline: 751, 566 |
| 1 MiB get | 1,589, 1,520 | 54; 72 | 1,913, 1,907 | |
| list of 1,000 keys, 1 connection | 233, 365 | 2.7; 3.3 | 3,901, 2,574 | |

- Cached gets are bound by CPU, in the gateway's eight threads and in wrk's signing, and vary with the host's load. Seven
  runs of 3 s at `7508a68` on the drain's VM gave 142,000 (122,000–197,000) per second, of which four met the target.
- Small puts are bound by the owner's one event loop.
- Large puts exceed the roofline, because 64 connections keep the disk's queue deeper than fio's 8.

`bench/bucket-scale`: objects of 128 bytes under random keys, in clusters that are timed alternately. One run at commit
`dcc21de` on an idle 8-vCPU AMD EPYC VM; requests are the median of three. The small bucket grew from 0.1 to 0.17 million
objects during the run.

| measure | empty | small | 10 million | target |
|---|---|---|---|---|
| median get; put; list page, one connection | | 0.17; 0.55; 2.9 ms | 0.20; 0.56; 3.2 ms | at most twice |
| gets; puts per second, 64 connections | | 46,800; 26,600 | 31,300; 22,400 | at least half |
| peak memory of a node | 20 MiB | 150 MiB | 312 MiB | bounded |
| restart of all nodes until the bucket serves | 0.10 to 0.15 s | 0.11 to 0.12 s | 0.13 to 0.14 s | no growth |
| scan | 15 ms | 14 ms | 18 ms | no growth |
| longest put across a role swap, 5 swaps | 4 to 9 ms | 2 to 8 ms | 4 to 11 ms | no growth |
| move over 200 Mbit/s links, beside that writer | 1.0 s | 3.5 s | 87 s for 2.1 GB: 98% of the link | 80% |
| longest put during that move | 6 ms | 9 ms | 18 ms | |

## RPC and TLS

`ninja -C build rpc_benchmark`, then `build/rpc_benchmark` and `build/rpc_benchmark --tls`: one connection between two
threads over loopback, on the hardware above. Median (minimum–maximum) of three runs.

| measure | plain | TLS |
|---|---|---|
| connect, authenticate and call | 0.15 (0.14–0.20) ms | 0.57 (0.56–0.59) ms |
| 4 KiB call, depth 1 | 21 (15–26) µs | 24 (24–27) µs |
| 4 KiB calls per second, depth 32 | 408,000 (304,000–557,000) | 201,000 (195,000–205,000) |
| 1 MiB calls, MiB/s | 5,574 (4,295–8,165) | 1,473 (1,334–1,673) |
| CPU seconds per GiB, both ends | 0.36 (0.25–0.47) | 1.39 (1.23–1.52) |
| memory per idle connection, both ends | 11 kB | 46 kB |

## Store

One store on one event loop, without network or replication: `ninja -C build store_benchmark`, then
`SECONDS_PER_JOB=1 build/store_benchmark NEW_DIRECTORY JOB...`, with the jobs in this order. Hardware: an otherwise idle
8-vCPU AMD EPYC VM with one virtio disk, the slowest of those in [Sustained writes](#sustained-writes). Each cell is the range
of three runs. CPU includes polling.

| jobs | result | event-loop CPU per request |
|---|---|---|
| `write_4k_d1` | median 0.18 to 0.22 ms | 196 to 245 µs |
| `write_4k_d128` | 47,000 to 65,000/s | 8.1 to 11.7 µs |
| `fill` (1 MiB writes) | 963 to 986 MiB/s; 1.02 disk bytes per byte | 382 to 394 µs |
| `read_changes` (1 MiB reads) | 1,430 to 1,587 MiB/s | 620 to 670 µs |
| `read_4k_d1`; `read_4k_d32` | median 0.08 to 0.09 ms; 34,000 to 39,000/s | 86 to 92 µs; 25 to 29 µs |
| `merge_256k` | 1,022 to 1,382 MiB/s; 1.01 disk bytes per byte | 78 to 96 µs |
| `fragment punch`: a punch of 1 GiB in 4 KiB extents | the longest write to another volume takes 3.1 to 9.4 ms | |
| a new, idle store | 13 MiB resident for the process, 6 threads; formats in 0.03 to 0.04 s | |

Release 0.1.0 at a load average near 90, with 100-byte values under random keys
(`put_100k`, `put_3m`, `get`, `scan_1000`, `reopen`, `recent_changes`):

| keys | CPU per put | CPU per random get | CPU per page of 1,000 | resident | open |
|---|---|---|---|---|---|
| 0.1 million | 10 µs | 4 µs, mostly cached | 0.73 ms | 84 MiB | |
| 3.1 million | 12 µs | 17 µs | | 280 MiB | 0.35 s |
| 9.2 million | 15 to 24 µs | 23 µs | 0.54 ms | 261 MiB | 2.1 s |

Finding the last 1,000 changes among 9.2 million keys took 1.2 s just after a compaction had spread them over many files.

## Control plane

`bench/fleet --idle`: 1,000 nodes in 25 racks and 100,000 empty volumes, over loopback on an otherwise idle 8-vCPU AMD EPYC
VM with one virtual disk. It fails if a scan finds no single owner, or if a move is lost or repeated.

| measure | seconds | target |
|---|---|---|
| start 1,000 nodes | 6.5 | 120 |
| create 100,000 volumes | 58 | 120 |
| `fhv scan --json`, three runs | 3.1, 3.4, 3.2 | |
| the same with 50 nodes frozen | 4.36, 4.50, 4.96 | 5 |
| `fhv volume show` with 50 nodes frozen | 0.4 | |
| move 12,000 roles of empty volumes off one rack | 20 | |
| a new orchestrator starts and adopts the 500 moves in flight | 1.9 | 10 |

No volume failed over, and the adopted moves sent 1.02 bytes per moved byte (target 1.1). A scan waits 2.5 s for frozen
nodes, and one thread then resolves and prints the volumes, which leaves little margin on a slower machine. It cannot list a
volume whose three members are all frozen.

| an idle node, maximum of 1,000 | resident memory | disk | CPU |
|---|---|---|---|
| empty | 20.8 MiB | 4.1 MiB | 0.02% of a core |
| with 300 roles, and a median of 44 sockets | 24.6 MiB | 5.8 MiB | 0.1% |
| target | 25 MiB | 32 MiB | |

No orchestrator ran during these measurements.
About 17 MiB of the memory are pages of the binary and libraries, which the nodes of one machine share.

## One node

`bench/density` kills a node with 200 copies and 3.03 million objects, on the same 8-vCPU VM. Every volume had served a read
again after 0.79 to 0.84 s in three runs (target: 5 s), with a warm page cache. The node's memory peaked at 297 MiB.

`bench/move` moves one disk over loopback, at `5bcf6ec` on the drain's 32-vCPU VM. The roofline is fio reading and durably
writing the nodes' shared disk at once, which varied from 453 to 915 MiB/s. A transfer takes about 0.4 s to reach such a rate.

| disk | three moves |
|---|---|
| 2 GiB, contiguous | 689, 527 and 661 MiB/s: 75%, 101% and 146% of the roofline measured after each (target 80%: met in two) |
| CPU seconds per GiB of those | 1.2 to 1.5 at the two senders together, 1.0 to 1.2 at the destination |
| 4 GiB with 64 MiB in random 4 KiB blocks | 0.72, 0.47, 0.47 s |
| 4 TiB with 64 MiB | 0.60, 0.51, 0.47 s |
| 4 TiB with 256 MiB | 1.58, 1.13, 1.24 s |
| 4 TiB with 1 GiB | 4.31, 2.20, 2.60 s |

## Fleet size

![Drain time, scan time, connections and memory per node, at 30 to 1,000 nodes](scaling.png)

The drains of `bench/scaling --plot journal/decisions/scaling.png`, one per size on the drain's 32-vCPU VM, at `5bcf6ec` (1,000
nodes: `7508a68`): 20 copies per node, a tenth of the nodes in the rack, no spread, and a roofline of 30 s. The links are
500 kbit/s to save CPU, which is far below any real rate, so the plot shows growth, not the best ratio.

| nodes | drain | holder limit | scan, median | sockets per node, median | peak MiB per node, median | cores of the nodes |
|---|---|---|---|---|---|---|
| 30 | 63 s | 31 s | 0.06 s | 42 | 27 | 0.6 |
| 100 | 69 s | 32 s | 0.20 s | 31 | 27 | 1.9 |
| 300 | 59 s | 32 s | 0.48 s | 40 | 26 | 6.5 |
| 1,000 | 95 s | 32 s | 1.77 s | 65 | 26 | 9.4 |

At 1,000 nodes, 98% of the volumes had moved after about 60 s, and the last one alone took the final 20 s.
[Control plane](#control-plane) has the scans and the memory of 1,000 nodes without tenant data.

## Separate machines

100 VMs with 2 vCPUs each, in 10 racks, and a further VM with 8 vCPUs for the gateways and the tenants, at commit `6ec333e`.
The network is tunnelled, which uses the VMs' own CPU, and has round trips of about 3 ms.

`bench/drain --cluster DIR --hook HOOK --link-rate 50mbit --data-size 11G --before 8s`
([method](../../docs/internals/drain-benchmark.md#on-separate-machines)), one run each. The roofline is 21.0 s and the source limit 189 s. A VM's
nodes share its link.

| measure | 100 nodes, `--seed 62` | 600 nodes, `--seed 61` | target |
|---|---|---|---|
| Copies in the rack | 800 | 802 | |
| Drain; its ratio | 27.2 s; 1.29 | 36.5 s; 1.74 | 1.3: met with one node per link |
| The busiest destination's link alone needs | 23.2 s | 24.6 s | |
| Longest interruption of 12 and 18 sampled volumes: median; maximum | 107; 211 ms | 104; 143 ms | p99 28 ms: missed. Maximum 1 s: met |
| The same with no drain | 75; 104 ms | 73; 111 ms | |
| Detach to attach of all moved volumes: median; p99; maximum | 57; 172; 345 ms | 68; 186; 229 ms | |
| Tenant p99 during / before the drain: moved; unmoved volumes | 2.22; 1.57 | 1.97; 1.76 | 1.5: missed |
| Bytes sent per allocated byte | 1.01 | 1.01 | 1.1 |
| False failovers, tenant errors, wrong blocks in 11.8 GiB read back | 0 | 0 | 0 |

Nodes that share a link pace their transfers separately, so they divide it by chance and not by their backlogs. With 600
nodes the last moves ended 9 s after the links had begun to empty ([journal](external-delay.md)).

`bench/scenario NAME --cluster DIR --hook HOOK`, one run each. The three ran at the same time, each on its own 600 nodes on
those VMs. None broke a promise.

| scenario | result |
|---|---|
| `s1` | The owner of 200 volumes was frozen for 39 s. 70,000 requests were checked. |
| `s2 --keys 64`, with the caps at 5 Mbit/s | 800 concurrent moves ended in 28 s, through 2 caller timeouts and 17 colliding moves. No false failover; 1.03 bytes sent per byte (target: 1.1). |
| `s3` | The scan of 50,500 volumes took 5.3 s (limit: 5 minutes). 499 moves were still in flight; all had ended 9.2 s after the loss, with 1.00 bytes sent per byte. |

### Extrapolated to 2 PB

These figures are arithmetic, not measurements. With 2 PB in two copies on 600 nodes, a node holds 6.7 TB, and a rack of
60 nodes 400 TB.

| link | source limit | roofline | at a ratio of 1.29 | at 1.74 |
|---|---|---|---|---|
| 10 Gbit/s | 89 min | 9.9 min | 13 min | 17 min |
| 25 Gbit/s | 36 min | 4.0 min | 5.1 min | 6.9 min |

They assume that the links are the limit. That needs 1.2 or 2.9 GiB/s of durable writes per node, and the fastest single
move that was measured is 1.0 GiB/s. At that rate the drain takes at least 12 minutes on either link. A 5 TB volume in the
rack raises the roofline to 67 or 27 minutes.

## Faults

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
| Two complete copies after the node dies (1.1 GB) | 62.8 s, of which 60 s are `--backfill-grace` | roofline 1.1 s |

The scenarios at their default sizes, one run each, on an 8-vCPU AMD EPYC VM. None broke a promise or showed a retrying client an error.

| command | result |
|---|---|
| `bench/scenario s1` | All 200 volumes failed over, and returned after the freeze |
| `bench/scenario s2` | 800 concurrent moves of 315 MB in 63 s on 2 Mbit/s links; 1.07 bytes sent per byte; no false failover |
| the same with `--nodes 120 --moves 160 --tenants 8 --keys 64 --nodes-per-link 6` | Two seeds: 126 MB in 61 and 63 s; 1.04 bytes sent per byte (target: 1.1); no false failover |
| `bench/scenario s3` | The scan of 600 nodes and 50,500 volumes took 3.9 s; the 498 moves in flight had ended 6.8 s after the loss; 1.01 bytes sent per byte |

### Audit

At commit `e8dedf9`, no recorded request through NBD, FUSE, NFS or S3 broke a promise. [fault-tests.md](../../docs/internals/fault-tests.md)
defines the checks. `LOAD` stands for `--heavy --idle-volumes 8 --drain-rack r0 --drain-rack r1 --drain-rack r2`.

- **One machine:** four runs of `bench/scenario campaign --rounds 7`, which together injected each of the 17 faults 28 times.
  Three had a 6-vCPU VM and `--volumes 6`: `--seed 605 --linux-nfs --idle-volumes 8`, and `--nodes 8 --racks 4 LOAD` with
  `--seed 602 --linux-nfs --link-rate 300mbit` and with `--seed 607 --all-operations`. One had 4 vCPUs:
  `--seed 603 --volumes 3 --nodes 4 --heavy --offline-probability 1 --link-rate 300mbit`.
- **Separate machines:** `bench/scenario record --seed 608 --volumes 9 --keys 64 --seconds 540 --linux-nfs LOAD --drain-rack r3`
  on a 6-vCPU VM, against 9 nodes on 1-vCPU VMs in 4 racks. It had 6 crashes, 3 freezes, 13 partitions (8 one-way), 14 power
  losses (7 of all nodes), 3 old disks, 7 empty disks, and a killed orchestrator every 47 s.

| promise | checked | one machine | separate machines |
|---|---|---|---|
| | Requests | 913,580 | 352,659 |
| | Rack drains; offline moves; other moves | 85; 794; 1,740 | 22; 50; 464 |
| | Generation changes | 8,108 | 1,989 |
| | Crashes; freezes of mounts | 64; 180 | 26; 72 |
| P1 | Acknowledged writes, none lost; equal copies at the end | 404,365 | 163,080 |
| P2 | Refused writes, none visible | 40,907 | 6,558 |
| P2 | Stale verbs: refused; unanswered | 753; 14 | 157; 3 |
| P2 | Takeovers of a disk, with no write of the fenced host | 551 | 217 |
| P2 | Puts with a revoked or rotated key, all refused | 192 | 42 |
| P3 | Reads, all linearizable | 433,625 | 177,310 |
| P4 | Scans, none with two authoritative copies | 7,665 | 1,298 |
| P4 | Creations and deletions of volumes, with no name used twice or revived | 1,322 | 426 |
| P5 | Detached intervals of offline moves, with no request served | 467 | 36 |
| P5 | Detachments, with no request served | 404 | 100 |
| P5 | Requests in them through gateways without retries: failed before the attach; held | 3,984; 4 | 445; 0 |

The held requests were NFS changes, which a gateway [must not refuse](../../docs/reference/nfs.md#consistency) if they may have run: two were
possible resends, and two came during a fault. The answered requests include:

| operation | one machine | separate machines |
|---|---|---|
| Directory listings; changes of their names | 6,937; 13,750 | 3,036; 5,935 |
| Bucket listings; changes of their keys | 5,878; 11,408 | 1,624; 3,307 |
| Multipart uploads; copies | 3,852; 1,898 | 1,085; 587 |
| Conditional puts | 19,360 | 5,171 |
| Updates under a lock | 5,865 | 2,430 |
| Stores through a mapping | 3,083 | 1,243 |
| `stat` calls | 37,022 | 17,291 |
| Calls of Linux's NFS client | 20,796 | 9,271 |

`s1`, `s2`, `s3`, the default tests of `tests/fault` and the large ones of `test_runbooks.py` also passed at that commit, on
one 8-vCPU VM. The audit does not cover:

- A physical power loss, so a disk's own cache was never lost.
- Clock jumps, duplicated or reordered packets, and faults of the clients' machine.
- Full disks, failed fsyncs and retirements on separate machines. Only tests flip bits.
- Mounts with `--cache-timeout`, NFS mounts with default caching, shared or partial locks, quotas and permissions.
- Archived records and expired tombstones, which take 10 minutes.
