# A rack's loss during a drain, on separate hosts

## The question

On one machine, the fleet no longer collapses. But there the failed rack only gets SIGSTOP, so its kernel still acknowledges packets and accepts
connections, and a busy node borrows the CPUs of idle ones. Release 0.4.0 collapsed on 100 separate hosts at a load that one 32-core
machine survived. Does the fleet stay stable when each host has two CPUs of its own, and the failed rack drops every packet and then restarts?
The smallest cluster that answers this is the one that showed the collapse: 100 hosts with six nodes each.

## The run

One run of `06981e03`, built with `-O1`. The network is tunnelled, with round trips of 3 ms, and the hosts' processors differ by up to a factor of two.
600 nodes in 20 racks held 40,000 disks, 6,000 trees and 270 buckets with 11.6 GiB. The tenants of `bench/load` ran on 90 hosts, and sent about 6,000
requests a second of 32 KiB on average. The median host used 32% of its CPUs, and the busiest 82%. Rack r0 was drained. After 6 s, r1 was cut off and lost
power, and it started again 35 s later. r0 was erased before everything was read back.

The run of 0.4.0 had only disks under load, with 10,000 writes of 4 KiB a second and a median of 53% CPU. So this one is not at peak load.

| measure | 0.4.0 | `06981e03` |
|---|---|---|
| Disks that lost their connection | 9,103 | 0 |
| Wrong blocks | 0, of those read back | 0 |
| Volumes with no member in either rack that changed generation | 18,725 | 0 of 33,145 |
| Their p99 before; during the outage; after the return, ms | 51; 23,711; 29,284 (all volumes) | 32; 42; 44 |
| Longest request to a volume with a copy in r1 | over 60 s | 2.8 s during the outage; 4.1 s at the return |
| Drain | unfinished after 240 s | 7,157 volumes and 1.3 GiB in 173 s |

## What it left open

- **17 NFS requests failed.** Each was on a connection that had been idle for over six minutes, which the gateway closes by design. Linux reconnects,
  but the load generator does not. The blocks of the failed writes were not compared.
- **The drain was slow**: about 35 volumes a second, also long after the latency was normal again. The orchestrator's host used 93% of its CPUs.
- **The p99 of r1's volumes stayed at 2.2 s throughout the outage.** Probably each idle volume's first request waits for a verdict of its own. That was not traced.
- `keep_position` made 1.2 million calls and `report_commit` 1.6 million, against 2.1 million I/O requests.

## The same fleet on one machine

`72d64e82` on an idle 32-vCPU VM: 600 nodes on loopback and one tmpfs, 40,000 disks that each write 4 KiB every 4 s, and SIGSTOP for r1. Three runs; those of
0.4.0 are from another day.

| measure | 0.4.0 | `72d64e82` |
|---|---|---|
| Busy cores before the drain | 21 | 13.5, 13.0, 12.9 |
| Longest request to r1's volumes, s | 4.6, 3.2, 3.2 | 2.4, 2.4, 2.3 |
| p99 of unrelated volumes during the outage, ms; 2.2 to 2.5 before | 531, 430, 208 | 44, 13, 12 |
| Unrelated volumes that changed generation | 0 | 0 |
| Drain, s | 25, 40, 39 | 44, 43, 42 |
| Disks that got `ENOSPC`, since [the shared tmpfs filled up](space-of-600-local-nodes.md) | 0 | 0, 1,449, 1,911 |

The pacing did not slow a drain on fast links. `bench/drain --seed 911 --data-size 10G --no-aged --before 5s` had the ratios 1.67, 1.62 and 1.59 with 0.4.0, and
alternately 1.53, 1.54 and 1.62 with `72d64e82`.

## The question of the second run

The first run moved almost no data, and its drain was ten times slower than on one machine. The pacer has been redesigned since, against simulated
jitter only. Does it drain a rack with real data at the speed of these hosts, and do the tenants' limits still hold when it does? One machine
cannot tell: it has neither that jitter nor a CPU per host. The cluster is again the one of 100 hosts, so that the runs compare.

## The question of the third run

The second run had tenant errors on a slow host, and requests of 3.9 s in the outage and 9.9 s at the return. All three need hosts whose CPUs saturate
one by one. Do the changes of the retry timeout, the verdicts and the catch-ups remove them?

## The question of the fourth run

In the third, the new slow-host detector caused thousands of failovers, and requests still took 7 s at the return. Do its stricter rules and the failover of idle volumes end both?

## Results of those runs

Each had 46,270 volumes with 112 GiB, written at full speed before the measurement, and about 12 GiB to drain. They used `bench/outage-hosts` with its defaults.

| measure | second | third | fourth |
|---|---|---|---|
| Disks that failed during the fill | 12 | 0 | 0 |
| Longest request to r1's volumes: outage; return, s | 3.9; 9.9 | 10.9; 7.0 | 3.4; 3.1 |
| Unrelated p99: before; outage, ms | about 110; about 190 | 49; 116 | 54; 52 |
| Unrelated volumes that changed generation | 433, while 656 moves of the balancer ran | 1,867 | 441 |
| Drain, s | 59 | 65 | 59 |

- The second run's errors were [a bug of the retry timeout](../bugs/failure-detection/slow_owner_expires_retry_timeout.md). Its drain had moved 88% of the volumes after 25 s, and the rest waited for r1.
- In the third, the slow-host detector marked some host every 15 s. One mark fell 2 s before the outage, and left volumes whose only complete copy was in r1. Those took 10.9 s.
  Its four NFS errors were the load generator's, which rejected the unawaited replies that the gateway sends.
- In the fourth, 414 of the 441 first changed by a move before the drain and 13 during it, while the balancer ran. 14 were [false verdicts of two hosts](failure-detection.md#a-saturated-peer) that the fill had
  saturated, also before the drain. No host was marked as slow.
- The floor of a failover is 2.2 s: 0.4 s until a report, 1.75 s for the verdict, and the ballot. Both requests that exceeded 3 s in the outage had a member in the drained rack,
  whose hosts the drain keeps busiest. One ballot there took 0.7 s.

## The question of the full size

One machine runs 1,008 nodes with 15,060 volumes through this scenario. It cannot hold 4,000 nodes, 250,000 volumes and 2,000 gateways. Do they start, does a
scan take under 15 s with a rack silent, and does one orchestrator keep up with a drain of 37,000 roles? 200 hosts of 20 nodes are the fewest whose disks hold that.

[full-size-run.md](full-size-run.md) has the answer.

## The question of the saturated hosts

The run with 2,000 nodes left false verdicts during the fill, and a wait of 13.8 s at the rack's return. Neither was traced. How do delay and loss develop on a host
that saturates, and what do the slow requests wait for? Both need a network stack that saturates per host, which one machine lacks. A host's load depends on its own nodes
and volumes and hardly on the fleet's size, so 40 hosts of the full-size shape suffice: 800 nodes, 50,000 volumes, and two hosts per rack.

## Two runs with 712 GiB

They used the fleets of [the second table](where-the-time-goes.md#the-second-table), whose hypervisors withheld a sixth of the CPU time. The rack was cut off 6 s into the drain, and its nodes were killed and started again 34 s later.
Their disks kept what was not synced. The drains moved seven times as much data as the earlier ones, so they loaded the links during the outage.

| measure | 5562cdd8, links of 1 Gbit/s | ffc57b5b, no cap |
|---|---|---|
| Errors; wrong blocks | 0; 0 on the 75 hosts whose results were kept | 0; 0 in 704 GiB, after the rack's erasure |
| Longest request: outage; return | 16.8; 1.5 s, of all volumes | 6.8; 1.1 s. 40 of the failed rack's 24,397 requests exceeded 3 s |
| Unrelated p99: before; drain; outage; return | Not known, since the scans were lost | 50; 113; 198; 106 ms |
| Unrelated volumes that changed generation | | 15 of 30,992, eight of them on one host. The causes were not read |
| Drain | Stopped after 9 minutes with one volume left, behind [returns to two starved hosts](where-the-time-goes.md#the-other-changes) | 89 s. 85% of the volumes had moved before the rack returned |

So the targets of 3 s, no failover and twice the p99 are all missed. The drain alone doubles the p99.
