# What a client sends for stalled volumes

## Problem

In 0.4.0, each stalled volume polled up to five paths every 50 to 400 ms, reported its owner every 200 ms, and after 3 s swept every
node, again and again and always from the first node on. Two runs showed that this sustains an outage:

- 100 nodes were restarted under 1,000 gateways with 6,800 open disks, on 8 CPUs. No volume recovered in 75 s. All did within 6 s once the gateways got SIGSTOP.
- With 120 nodes, 8,000 disks and 20 Mbit/s per six nodes, a rack was frozen during a drain. Polls, reports and relayed polls
  were 18,000 calls a second and sweeps 2,800, beside 1,800 writes.

## Options

| option | result |
|---|---|
| Longer intervals only | Not built. The rate would still grow with the number of volumes, and a failover would be noticed late |
| A subscription per node that pushes every change of state | Not built for stalls. The node would need state for shards and buckets, which have no lease, and nodes of 0.4 a second implementation |
| Stateless batches of long polls per node | Chosen. A node of 0.4 gets the same polls one by one |
| Handoffs in the batches too | Rejected by reasoning: a batch can wait 20 ms, and the target is 10. The first 400 ms after a refusal keep calls of their own, which only a responsive node can cause |

A batch ends with its first answer, and the client repeats the rest. Deadlines are aligned to a random phase per node; otherwise
volumes that stall at different times never share a call. The control loop is closed: no call while one is overdue, and a pause as long as the last delay.

Relaying was a loop of its own, since each change of route resends a write over a congested link. Its threshold now grows with
the delay of recent replies, members that do not answer are not tried, and four polls per owner search for a relay at a time.

## What each change gains

All runs shared a 32-vCPU VM with compilers, at load averages of 40 to 280, and the new binaries were built with `-O1`. Each figure is
one run, so counts are firmer than times.

| change | restart: every volume has a new generation, after the last start |
|---|---|
| 0.4.0 | none in 75 s |
| Batches, backoff and paced sweeps alone (1d0b5c7b) | 22.3 s |
| Also [leases](open-leases.md) and [hints](location-hints.md) | 20.6 s |
| Also restarts without a query of the fleet, and the nodes' pacing (69792f43) | 14.0 s; the last waiting request ended at 13.9 s |

| commit | rack loss: polls per second during the outage | tenant errors; unrelated generations | longest request | drain |
|---|---|---|---|---|
| 0.4.0 | 18,000 | 7,030; 3,857 | 139 s | fails |
| ce97fafb: batches, leases, hints, keepers | 3,250 | 0; 0 | 43 s | 116 s |
| Also the nodes' pacing (148fcfbf), and an allowance of up to 1.6 s | 1,570 | 0; 0 | 26 s | 54 s |
| 69792f43: the allowance is 0.5 s | not counted | 0; 0 | 42 s | 72 s |

The first row joins two runs. The fleet no longer collapses, but stays congested by the drain's start. The logs of the slowest volumes showed late
verdicts and timeouts of recorders, also where the mirror had failed and no client's report was needed.

The **allowance** delays the first poll of a late request if the owner's last reply was slow. By itself, in
`CongestionThatDelaysEveryWriteCausesFewPolls`, it cuts the polls for 3,000 writes from 6,763 to under 1,000. It was capped at 0.5 s, because
with 1.6 s a freeze just after a brief congestion would take over 3 s.

## Wrong guesses

- The allowance was expected to save calls. In that test it raised them from 157 to 214: without polls, the client forgets the node's
  delay after 4 s, and measures it again with a burst of small batches. It saves bytes, and the mirrors' probes.
- "Never sweep while a member answers" cannot hold without limit. A member that missed its replacement answers for ever. After 30 s a client
  sweeps unless a hint confirms its generation.
