# The rate at which a drain starts its role changes

## Problem

In 0.4.0 a rack's loss during a drain made the whole fleet collapse. The scenario here has 120 nodes on 20 hosts in 10 racks, links of
20 Mbit/s, and 8,000 disks of 64 KiB that each write 4 KiB every 4 s. Rack r0 is drained, and 4 s later rack r1 gets SIGSTOP for 30 s.

Every run below is a single one, on 9 CPUs of a 32-vCPU machine whose load average from compilers was 50 to 200. All but the first used
`-O1` builds. Counts are therefore firmer than times.

The counters by method showed, for the whole fleet:

| method | before the drain: calls/s; MB/s | 8 to 30 s after the fault |
|---|---|---|
| `probe` | 0 | 3,988; 13.5 |
| `io` and `replicate` | 5,453; 16.9 | 3,910; 12.6 |
| `renew_open_lease` | 10,927; 5.4 | 10,170; 5.1 |
| `fetch_fragment` | 0 | 2,760; 4.7 |
| `locate`, `report_unresponsive`, `find_names` and the relays | 0 | 15,438; 8.5 |
| `exchange` | 0 | 2,798; 1.8 |

Two guesses were wrong. The rack's loss is not the trigger: the median write took 2 s in the drain's third second, before any fault,
because 2,762 role changes had started within one second. And scans do not fill the links: they were below 0.7 MB/s. The largest item
was the probe of 9 KiB with which a mirror checks the MTU of a reported owner.

## Options

Only the chosen one was built.

| option | judgement |
|---|---|
| A fixed rate | The scenario needs about 30 changes a second per host, and a drain at 10 Gbit/s several hundred |
| A window of unanswered actions | It clocks itself at the speed of the bottleneck, so it bounds the queues but keeps them full. Kept as a bound: 16 per host, or 4 while paced |
| Pauses in proportion to the reply time | A reply includes syncs and propagation, which say nothing about load |
| The tenants' latency | The nodes pace their handoffs by it. A node with 17 requests a second has too few samples for the first second, and cannot see that 100 destinations converge on two links |
| Pauses in proportion to the queueing delay of a probe | Chosen. The delay scales with the time that a message takes of the scarcest resource and rises with its load, so no rate is configured |

The interval is 20 times the median of the last nine delays, at most 100 ms. The factor was estimated, not tuned. Moves of 1 MiB or
more are not paced, since the pull window paces their data and thereby their handoffs. Each MiB that is copied also releases one
small change, so the small ones do not outlast a drain that has data.

Each pass replaces the changes that have not started, so none follows a plan from before a fault, a pause or a cancellation. The
price is that a killed command leaves more to an orchestrator than it did ([drain-start-and-end.md](drain-start-and-end.md)).

## Mass outages

The drain replaced a silent witness after 1.5 s, and a displaced one after 10 s, which starts a full backfill. With two or more
silent hosts outside the drain it now waits for the grace period, also before it aborts a move. The repair planner's threshold of three
hosts would miss a rack of two. The cost is that a drain ends up to 50 s later if such hosts never return. This guard was not measured by itself.

## Scans

Paced changes need a scan every 5 s, since another reconciler may have made them. A counter of changes per boot would need a hook in
everything that a status is derived from, and tombstones for removed records. Instead the caller sends the digests of the statuses
that it has: 9 bytes per record instead of about 200, and no state on the node. It saves no CPU, and the caller keeps each encoded status.

## Results

| build | longest write of r1's volumes | p99 of unrelated volumes: before; outage; return | their generation changes | scans in the outage | drain |
|---|---|---|---|---|---|
| 0.4.0 with the counters | 57 s | 14; 9,514; 12,631 ms | 0 | | 385 of 2,762 after 54 s |
| Pacing, the guard, the [transport's limits](transport-overload.md), and clients' polls per node | 14.6 s | 61; 3,694; 253 ms | 2 | 1.4 MB/s | 80 s |
| Neither those limits nor pacing, but leases on connections, the nodes' admission and confirmed verdicts | 42 s | 9; 3,569; 4,528 ms | 0 | | 72 s |
| All of them, and digests in scans | 7.5 s | 10; 685; 60 ms | 0 | 0.6 MB/s | 89 s |
| The same at 17 Mbit/s, with a factor of 40, under a profiler; r1 never returns | 15.4 s | 14; 2,416; 147 ms | 0 | 0.4 MB/s | 88 s |

No run had a tenant error or wrong data. The first was ended 20 s after the rack's return.

## What is missed

The targets are 3 s, and twice the p99. In the fourth run the drain yields from second 1 to 6, and what remains is the burst of 1,840
failovers. They ran at 300 a second with 8.7 of the 9 CPUs busy, against 4.4 before, and opened about three connections each. A
profile of that burst in the last run is flat, with half of the processes' time in the kernel. A verdict takes about 2.2 s, so 3 s needs
failovers to keep pace with the writes that reveal them, 460 a second. Padded probes still took about 2 MB/s then, and 4 to 6 in the last run.

Outside that burst the p99 was 40 to 45 ms, four times the normal one. A drain's first scan is a full one, and gave one second with 80 ms.

## Cost on fast links

`bench/drain --kinds block --data-size 2G --no-aged --tenant-iops 2`, with 800 copies at 10 Gbit/s on the same 9 CPUs, took 3.67 s without
pacing and 3.62 s with it. A pair of runs with 4 GiB and the default tenants, on CPUs with a load average of 180, was stopped after 44 s:
790 volumes had moved without pacing, and 46 with it. The order differs, since the small volumes now come last, and bytes were not
recorded. A drain on starved CPUs may therefore be much slower than it was.

## In the simulator

`rack_loss_test.cpp` runs the scenario on 48 nodes with 1,200 disks.

| build | requests a second: before; outage | pending volumes in the outage | longest write |
|---|---|---|---|
| 0.4.0, with finite links only | 3,055; 13,241 | 306 to 355, and the drain did not end | |
| With pacing and the nodes' and clients' changes | 1,229; 2,400 | 385 to 192 | 4.7 s |
| Also with spares outside the failed copy's rack, and unrelated later commits | 1,423; 2,668 | 386 to 92 | 3.8 s |

The slowest volumes had their witness in the drained rack, so they needed a spare, and a silent candidate cost that search 0.5 s.
The gain of that change is not established, since another order of the drain's moves gave 4.7 s again.

## On 100 hosts

With 600 nodes, 46,270 volumes and round trips of 3 ms, commit 06981e03 was stable: no unrelated generation, a p99 of 32 ms before and 42 ms
in the outage, and at most 2.8 s for the failed rack's volumes, or 4.1 s at its return. But the drain of 7,157 volumes with 1.3 GiB took 173 s.
The orchestrator's log shows three causes:

- 4,007 of its 4,989 role changes were refused. Each reconciler begins at its own offset in the order of the ids, so one soon skips what the
  other has finished, and both then send the same changes. Multiplying the ids by a random odd number would separate them. That is not
  in the code: it was not run on those hosts, and with it the simulated longest write was 4.7 s, above the test's limit of 4 s.
- The network's jitter held the interval at its limit of 100 ms. The pacer cannot tell jitter from queues that the drain causes.
- The process, whose host was 93% busy, sent nothing for half of each second, probably while it placed all waiting volumes again.

## Telling jitter from load

The simulator shows the first two causes: 48 nodes, 4,000 written disks, and a one-way delay of 1 to 6 ms. The other column is the
scenario above at 17 Mbit/s, with release builds on 32 CPUs that compilers shared. Each cell is one run.

| design | 1,500 volumes under jitter | 17 Mbit/s: longest write; unrelated p99 in the outage; drain |
|---|---|---|
| 20 times the median delay above the minimum | 39.1 s | 4.8 s; 202 ms; 72 s |
| 20 times the mean above a baseline's mean and deviation; admission also tolerates half of the usual latency | 2.3 s | Not run. On simulated slow links the p99 rose from 165 to 445 ms |
| Also one reconciler per node, and [fewer calls per failover](failover-calls.md) | 2.1 s | Not run |
| An interval that each probe scales, by whether it exceeds the baseline's upper quartile; a pause in a new mass outage | 3.5 s | 3.2 s; 140 ms; 71 s |
| A probe every 20 ms instead of one per start, and a factor that grows with the delay | 3.1 s | 2.9 s; 130 ms; 70 s |
| Chosen: the first baselines are repeated sooner, and a later one may be higher only near the minimum rate | 3.5 s | 2.9 s; 48 ms; 96 s |

The p99 before the drain was 11 to 14 ms, so twice that is still missed: the drain holds it at 30 to 40 ms, and the two seconds of
failovers at 100 to 155 ms. With neither, it is about 20 ms during the outage.

With the rack check, one run of an `-O1` build had 3.2 s and 60 ms. The two seconds of failovers had a p99 of 186 and 294 ms. They hold 7% of the outage's
requests, so they alone put its p99 above the target, whatever the drain does. Meeting it needs cheaper failovers, not slower pacing.

The wrong guess was that a baseline is easy to measure. The first one overlaps the drain's scans, and a later one includes the moves
that still run, so each allowed more load than the last. On the simulator's slow links the chosen design is still the more aggressive
one: a drain without a fault takes 13 s instead of 21, with a p99 of 269 ms instead of 165, against 85 to 91 before it.

The pause mattered most to the failed rack. The simulated longest writes of three seeds were 3.8, 4.4 and 4.0 s at first, 3.9, 4.8 and 4.6 s
just before the pause was added, and 3.1, 3.1 and 3.4 s in the end.

| further change | effect |
|---|---|
| Reconcilers bid on each draining node, and an outbid orchestrator starts nothing. A bid ends after 5 s without an accepted change | With two reconcilers, 0.4 refusals per volume fell to under 0.1 |
| A plan ranks about 500,000 nodes, or places twice as many volumes as the last one started | Not measured by itself |
| After 100 ms, the starts are four times as close | A simulated drain of 1,199 idle volumes takes 0.50 s instead of 0.97 |
| A drain's move of 256 KiB or more is not queued for its handoff | Not measured by itself |

On [100 hosts](rack-loss-on-separate-hosts.md#results-of-those-runs), the drain then moved 240 volumes a second instead of 35.
