# Delay that the link's own queue does not cause

## The problem

The pacer of e3471d8 slowed down whenever fragments took about 2 ms longer than the least that their path had ever needed. On
one machine that works. On separate machines it left the links a quarter busy ([pacing](transfer-pacing.md)).

We guessed jitter. A trace on 20 one-core VMs (50 Mbit/s, 5 racks, a roofline of 15.7 s) showed three causes:

1. **Size.** Nine in ten full fragments took at least 2 to 3 ms longer than the path's minimum, whatever the load. That is their
   own transmission on two store-and-forward hops, and a short fragment had set the minimum. The emulated links of one machine
   pass a whole fragment as a burst, which had hidden this. One receiver's estimate stayed at exactly 5.54 MB/s for the whole
   drain, and others' at 3.5 to 4.5 of 6.25: wherever the first ramp had ended.
2. **Lost time.** The estimate grows only if more than it is delivered, and the gain was at most 1.04. A pacer that loses a
   tenth of its time to late timers or to tenants' bursts can never show that.
3. **Small fragments.** With six nodes on a core, each had a low estimate and so sent single packets, whose CPU cost kept the
   estimate low. The VMs were 2 to 20% idle at a third of their links.

## The options

Single runs, so differences below 0.05 mean nothing. "One machine" is 30 nodes at 35 Mbit/s on each of three 8-core VMs.

| step | 20 VMs, a node each | one machine | tenant p99 of all volumes there, from about 140 ms |
|---|---|---|---|
| e3471d8 | 1.60 | 1.54, 1.41, 1.51 | 182, 198, 170 |
| Measure the delay at a reduced rate whenever it exceeds the target, and add it to the target. Let the gain grow while there is no queue. | 1.34, 1.32 | 1.46, 1.39, 1.49 | 212, 200, 175 |
| Add 1.5 mean deviations of those measurements | | 1.51, 1.62 (two runs) | 239, 321 |
| Measure at fixed times of the host's clock, and never in a tenant's burst | 1.33 | 1.48, 1.39, 1.30 | 202, 231, 218 |
| Grow the gain only while the pacer is the limit and the queue is empty; size fragments by their delay; back off on loss (with the planner of 0e0d87e) | 1.32 | 1.57, 1.36, 1.31 | 203, 203, 197 |

The first VM of the last row was short of CPU: 6.9 of 8 cores, and links 81% busy against 90%.

| case | before | after | change |
|---|---|---|---|
| Three nodes per link, one machine | 2.29, 1.81, 2.02 | 1.94, 1.81, 1.74 | A gain of up to 2 while the pacer is the limit, instead of 1.25 at all times |
| Six nodes per one-core VM | Not finished after 54 s (3.4) | 1.94, 2.35 | Fragments grow while they cause no queue |
| One host at 3.5 Mbit/s: the longest interruption | 8.6, 3.2, 0.6 s | 0.5, 0.9, 0.4 s | A limit on the external delay, a back-off on loss, and the planner's change; not measured apart |

## What went wrong

- **Measuring when the delay is high** means measuring in tenants' bursts. The queue does not drain then, so it counted as
  external, and the deviation term doubled the error. A model of one link with jitter showed only the term's gain: without it,
  a 1 Gbit/s link with 3 ms of jitter was 62% busy, and with it 95%.
- **Each node measuring by itself.** On a shared link the others refill the queue. Nodes on one host share its monotonic clock, so
  they now pause together without a message.
- **Measuring every 300 ms** cost up to 7% of a slow link in the model, and reset the period that detects a slower link. It is now once
  a second while the result is confirmed.
- **An unlimited external delay.** A link flooded by an old estimate lost packets, and retransmissions raised its target to 237 ms.
  Loss also empties the queue, so the minimum delay looked harmless.
- **A gain that grew at any delay below the target** made a sawtooth. At 250 Mbit/s the tenants' p99 rose from 18 ms to 38, 45
  and 49. With a slower growth that needs an empty queue it rose to 43, 35 and 35; e3471d8 gave 35 in the one run that we could read.
- **A start-up gain of 1.6** until the first queue saved nothing measurable (1.33; 1.35 without), and is not kept.
- **Fixed fragments of 8 ms** helped three nodes on a link (1.66 to 1.71, with half the spare requests), but cost a 10 Mbit/s link
  0.1 (1.52 to 1.65 against 1.41 to 1.55).

- **The estimate still rose on fast links**, as traces of tenants' frames showed. At 250 Mbit/s two intervals are shorter than
  a queue of 5 ms and its report, so a measurement ended before the lower rate showed. Eight nodes on each of four VMs:

  | variant | ratio | tenant p99, from about 18 ms |
  |---|---|---|
  | e3471d8 | 1.20, 1.24, 1.24 | 32, 44, 34 |
  | 598fdde | 1.38, 1.42, 1.38 | 48, 39, 45 |
  | The lower of two measurements (fails the model with jitter) | 1.37, 1.24, 1.33 | 38, 37, 39 |
  | Samples of up to 200 ms of age instead of 20 | 1.25, 1.24, 1.45 | 43, 43, 49 |
  | The same, with almost no external delay (cannot learn jitter) | 1.28, 1.21, 1.23, 1.23 | 33, 35, 34, 35 |
  | Wait for three delays, and let isolated measurements count little (kept) | 1.21, 1.23, 1.22 | 37, 35, 31 |

- **Restarting from 1/32 of the last estimate** still flooded a link that had become slow. The restart is now at most 700 kB/s. The
  ramp to 1 GB/s takes 0.4 s, and a single move of 2 GiB is about a tenth slower than with e3471d8.

## Left as it is

- Sixteen spare requests, fragments of 14 KB, and no margin on a tenant's burst each left the links at 87 to 91%, where they were,
  and none improved the tenants' p99.
- Nodes that share a link divide it by chance, not by their backlogs. With six on each of 100 two-core VMs, one host received half
  its rate in mid-drain, and the last moves ended 9 s after the links had begun to empty.
- At 100 Mbit/s a one-core VM is the limit (ratio 1.80): its tunnel and the node use the core, and the host takes 10 to 17% of it.
- The pause for a tenant's large request is computed from its size. Holding bulk traffic until the request is complete might
  shorten the p99, but would idle the link behind a slow sender. It is not built.

## At 100 nodes on one machine

Seed 74 gave 1.30, 1.33 (under a profiler) and 1.30, and then 1.44 with almost no probes while the VM was slower (23 busy
cores instead of 19). Three new seeds gave 1.36 to 1.40, so the first seed was a favourable one, and the gain over bbc5822
(1.35 to 1.41) is within the noise. The gains are in the tenants' latency beside the largest volume and after a killed node.

The router's counters in a run of 26.2 s showed the destinations' links at 78% in the first half second, 90 to 93% from 1.5 to
24.2 s, and 46% at 25.2 s. They received 1.13 bytes per moved byte. The profile was flat: a fifth of all samples were in the
nodes' own code, and a quarter in the kernel's soft interrupts for the emulated links.

With the largest volume setting the roofline, seven of the last eight volumes had received over 1,000 writes, because the
probes gather on whatever remains. That explains little: without probes the same seed gave 1.28 instead of 1.34.

100 nodes at 100 Mbit/s filled the disk, which had 3.6 times the data size free. Tenants got `ENOSPC`, and the drain ended
after 81 s. The benchmark now requires four times.
