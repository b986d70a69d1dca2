# Measuring at 1,000 nodes and on 100 machines

**Problem.** The roofline assumes that every link can be used. Runs on one machine hide what separate machines add, and
at 1,000 nodes they measure that machine's CPU.

## Bounds that the roofline omits

Only the two holders of a volume can send it. The least time for a placement is a linear program whose dual is the
densest set of links. Coordinate descent orders the links, and the densest prefix is a lower bound whether or not the
descent has converged; a test compares it with all subsets. With 20 copies per node it was 1.35 to 1.50 times the
roofline at 30 to 1,000 nodes, so no transfer design reaches 1.3 on such a population. With 800 copies on 100 links it
was 1.02 and 1.08. The busiest destination is reported too, which separates the planner's loss from the transfer's.

## A load for the plot

- **2 Mbit/s links**, to keep 1,000 nodes within the CPU. A tenant's 256 KiB request then occupies a link for a second.
  The ratio was 2.66 at 30 nodes and 4.27 at 100, with two false failovers and scans of up to 2.3 s. Abandoned.
- **10 Mbit/s links** (at 2038d37): ratios 2.37, 2.46 and 2.40 at 30, 100 and 300 nodes, on 2.1, 6.4 and 18.9 cores. A third
  of that CPU is the kernel's softirq work for the emulated links. 1,000 nodes would need about 63 cores, got 24, and
  took 59.7 s. The median node had 122, 146, 152 and 148 connections, and peaked at 34, 32, 31 and 32 MiB.

Idle connections are never closed. With 300 roles per node among 1,000 nodes, the median node kept 551 connections in one
run and 781 in another, and 25.4 and 25.9 MiB against about 20 when empty.

The scan with 5% of the nodes frozen took 5.5 to 5.7 s at a load average above 100. Half of its CPU time comes after the
timeout, in resolving and printing, and I considered threads for that. On an idle VM it took 3.6 to 3.8 s, so I did not.

## Single moves

The first version of `bench/move` moved a sparse disk back at once, and reported 15 ms for 256 MiB: the previous source
had not deleted its copy, so only changes were sent. It now waits for the deletion. At 980a38f the contiguous moves ran at
75%, 61% and 110% of the disk; at 2cc2996, after the transfers' start was changed, and on another VM, at 90%, 80% and 125%.
The disk's own rate varied from 816 to 1,094 MiB/s.

## One slow machine stalled a drain

The first run on 100 machines (980a38f) moved all but 19 of its 802 copies in 34 s, against a roofline of 21 s. Nine moves then
ran at 285 KiB/s together for 150 s, until I killed the rack, so the run has no ratio. Their volumes failed over to the
other copy, and all 11.8 GiB were read back as written.

All nine went to one machine. Its processes had used about six times the CPU time of a neighbour's, and 12% of its time was
stolen by the host. 285 KiB/s is near the minimum pacing rate of six nodes. The likely cause, not confirmed by a trace: a
delay that the transfers do not cause counts as a busy link, the measured capacity is then the transfer's own rate, and
each measurement lowers it again. With the caps removed, those volumes still took over a minute. A cure would be to stop
lowering the rate when the previous reduction did not lower the delay. It is not built.

The second run (2cc2996) had that machine replaced, so it does not show that the problem is gone. It took 41.5 s. In both
runs the scan that began a second after the drain took about 7 s instead of 0.6 s; I did not find the cause. It was the
benchmark: it waits for 30% of the roofline, the time at which it injects faults, before its first scan.

## S1 to S3

S1 and S3 ran at the same time, on two further clusters of 600 nodes on the same machines and links. In S3 the rate limit
held only 369 of the 500 moves until the loss, as it held 421 in one run of `bench/fleet`.

S2 had 5 Mbit/s per machine, which is 0.8 Mbit/s per node, and 70 volumes failed over although no node had failed. I kept no
trace. The 2 Mbit/s run above had false failovers too, so I suspect that the queue of such a link holds a probe for longer
than its 1.5 s timeout. At 10 Mbit/s per node on one machine, and at 50 Mbit/s per machine here, there were none.

## The delivered-rate pacer on one-core machines

At bbc5822, 600 nodes on 100 VMs with one vCPU drained in 114 s, a ratio of 5.41; the run above had two vCPUs and 1.98. About 60 s
in, the fleet moved 131 MB/s of a possible 562, and the median node received 152 kB/s. Version 0.1.0 on the same VMs needed
about 73 s (read from the progress log; 900 copies, no spreading, not read back), so both the machines and the new pacer
cost time. With one node per VM the ratio was 2.64. My guess is that a shared core and the tunnel delay fragments by more than the
estimator's target, so that its capacity never grows. I did not trace the estimator then; [external-delay.md](external-delay.md) has the trace and the fix.

A first attempt with 21.6 GB was abandoned in `rebalance --spread`. One VM had a quarter of its CPU time stolen and received 2 to
5 MB/s on an uncapped link, and its node had been failed over during the fill.

## A reconnection storm

At `e66aa29`, one VM ran 12 gateways for 600 nodes. While the volumes were filled, its tunnel saturated and connection attempts began to time out.
Each connection ran four attempts at once and started again after 4 s. That made 56,000 sockets and 10,000 new attempts a second, which kept the
tunnel saturated until the run was stopped minutes later. On a second VM a scan reached no node when the tenants started, probably for the same reason.

A process now runs at most 64 attempts beyond each connection's first (`9fcd1e7`). The first VM then filled the same seed for three minutes with no storm,
until we stopped it. That is one run, and the first attempts still have no backoff.
