# Where the time of a drain goes in 0.5.0, at full size

This is the baseline of 0.6.0. [where-the-time-goes.md](where-the-time-goes.md) has runs at other link rates, and the experiments with the pull window.

One run of b8a1312f with `bench/outage-hosts`: 600 nodes on 100 two-core hosts in 20 racks, and 46,270 open volumes of all three kinds with 291 GiB. Tenants sent 2,500
uneven requests a second. Each host's link was capped at 80 Mbit/s, so that the drain is bound by its data, as a real rack's is. The network is tunnelled, with round trips of 2 ms or more and packets of
60,000 bytes. Processors differ by up to a factor of two, and the hypervisor took 10% of their time.

## The drain without a fault

The orchestrator had `--ignore-slow-hosts`, to keep the bug of the next section out of the table.

| measure | result |
|---|---|
| Drain of 4,718 copies with 29.9 GiB, and 2,318 witnesses | **142 s** |
| Limit: those bytes over 95 links. Plain TCP gets 9.3 MB/s from each, of which tenants and control traffic take 1.5 | **43.6 s**; ratio **3.3** |
| First megabyte received: half of the 95 destinations; 90%; the last | 2; 3; 3 s |
| 99% of a destination's bytes received | 97; 110; 140 s |
| A destination's last handoff | 98; 111; 141 s. The command exits 1 s later |
| Witness changes, by volume | 10; 14; 15 s |
| Long tail | 30 s, or 21% |
| Up to the 90%: computing; receiving; sending; on disk | 39% of the CPUs (18% before the drain); 54% and 50% of the link; 6% |
| Waiting | The links idle for 46% of that time while moves are queued. The drained rack's five links are 91% full. The planner uses 0.2 to 0.4 cores |
| Requests to moved volumes, median and p99: before; during | 21 and 131 ms; 33 and 179 ms |
| The same for other volumes | 21 and 145 ms; 29 and 171 ms |
| Why the last were last | Eight destinations had 251 of the 343 volumes that ended after 103 s. Two of the worst three had lost a third of their CPU time. They kept their moves while the other links idled |

**What the links wait for is inferred, not traced.** A host pulled 3.3 of a possible 7.8 MB/s, in calls of about 5 kB. So its pull window stayed near its minimum. That window aims at about 2 ms of queue, which is
less than this network's jitter and a third of one packet's time. It also probes "one of its sources", and every move has a source behind the drained rack's full links. On one machine with four hosts, neither shows.

A second cluster had 40 such hosts, 9,254 volumes and **packets of 1,500 bytes**. Its CPUs were short (25% idle, 21 to 26% stolen), and plain TCP got only 7.5 MB/s. So it does not settle how much of the gap belongs to the packet size.

| drain | limit | result | ratio | links used in the bulk phase |
|---|---|---|---|---|
| 5.2 GiB, no tenants | 21 s | 43 s | 2.1 | 71% |
| 4.8 GiB, with tenants | 22 s | **239 s**; all but three volumes in 41 s | 11 | 76% |

Those three volumes were in returns to a host that had lost 58% of its CPU time, and that was taking about 100 roles back after false verdicts in the fill. The drain advanced at 25 to 135 KiB/s for 200 s, and printed `0 blocked`.

## The same fleets at their limits

| case | result |
|---|---|
| **All tenants write at full speed. No fault** | 1 disk of the first fleet and 3 of the second **lost their NBD connection**, despite `--retry-timeout 60s`. Owners logged `mirror failed: no reply for 30 s` 241 and 65 times. In two cases the gateway's last error named a generation that had ended 42 and 48 s before |
| **Default options; the hypervisor slows some hosts for 10 to 30 s** | Ten slow marks in 15 minutes, during this table's other cases too. The mark of a whole host left about 900 volumes with **one complete copy**, for up to 3 minutes; two at once left 1,783. An emptied host looks healthy after 16 s and gets its copies back. Two hosts were marked again |
| A rack is cut off for 32 s, 25 s into another drain | No error. The drain took 190 s. The failed rack's volumes had a p99 of 2.4 s, but five waited up to **17 s**: their generation was installed after 3 s, and a third host recorded it 14 s later. 2,947 of 32,353 unrelated volumes changed generation, during slow marks and balancing |
| A host is lost with its disks, while 912 volumes have one complete copy | No error. Its volumes' longest request took 1.6 s |
| All nodes are killed and restarted, with 11 hosts gone for good | No error. The last waiting request ended 25 s after the last start |
| The drain's estimate | It printed "3 s left" to "5 s left" for the last 45 s |
| Read-back, after erasing both drained racks and that host | 288 GiB and 2.2 million requests without a wrong block. The second fleet: 46 GiB. The volumes of the four tenant hosts whose fill failed were not read back |

## On one machine

These are held-out drains of disks on four hosts of four nodes, three alternating runs each on an idle 32-core VM. No run had an error or a wrong block.

| setting | 0.4.0: ratio; p99 during it, ms | b8a1312f |
|---|---|---|
| 10 Gbit/s, aged; p99 of 2.4 to 2.9 ms before | 1.45, 1.41, 1.39; 16, 19, 15 | 1.25, 1.21, 1.21; 9, 9, 9 |
| 25 Gbit/s, fresh; 5 to 9 ms before | 8.20, 3.75, 3.52; 63, 99, 44 | 2.70, 2.60, 2.48; 68, 35, 23 |
