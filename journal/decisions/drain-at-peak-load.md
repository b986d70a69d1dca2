# The order of a drain's moves at peak load

## The problem

With tenants on half of each link, a drain took 1.66 times its roofline, against a target of 1.5, although the links were 95% full throughout. The roofline takes the tenants'
load from before the drain. But each finished move adds its volume's writes to a link outside the rack, so with four racks that load grows from a half to two thirds.
Jobs started in the order of their arrival, and the busiest volumes, which are mostly small, finished early.

## The design

If a job of `b` bytes takes `w` bytes a second from all later ones, the total time is shortest in the order of `w / b`. A destination learns `w` without a message: it
suspends the live stream once the forwarded writes reach 1/64 of the volume's size, and the time until then gives the rate.

| option | judgement |
|---|---|
| The orchestrator starts the busy volumes last | It would need write rates in every status, and a replacement would have to measure them again. Not built |
| Sorting the node's queue | The first 16 jobs start before any rate is known, and the last 16 end at about 60% of the drain, since small jobs have a minimum weight. Not built |
| A job waits while less busy ones have more bytes left than it and the busier ones | Chosen. Half of the remaining bytes can always run, and the busiest volume starts only just before the end |

The order applies only while the jobs' writes exceed a sixteenth of the node's transfer rate. Below that it gains nothing, and would put the handoffs with the longest
catch-up at the end. Repairs are never deferred. The price is that a failing host keeps its busiest volumes longest.

## Results

`bench/drain --kinds block --no-aged --link-rate 1gbit --load peak` on an idle 32-vCPU Zen 3 VM, without the wait for balancing, alternately with and without the order.
All runs had the [cipher that was removed](bulk-network-path.md#the-cipher-without-avx-512); the links, not the CPUs, limit them.
The first pair moved 2 GiB, and the others 1.5. The last run also had chunks of up to 4 MiB and a [relaxed reply target](drain-tenant-tail.md).

| seed | ratio: without; with | drain, s | bytes sent per byte | p99 of moved volumes, ms |
|---|---|---|---|---|
| 831 | 1.48; 1.45 | 18.3; 15.8 | 1.09; 1.07 | 32; 25 |
| 832 | 1.58; 1.47 | 13.6; 11.9 | 1.09; 1.07 | 44; 30 |
| 833 | 1.61; 1.54 | 13.4; 12.3 | 1.11; 1.08 | 43; 29 |

The calibration gave the runs with the order 2 to 6 points less tenant load, which explains part of their shorter times; the ratio corrects for that.
The floor is about 1.3: links that are 95% full leave 0.435 instead of 0.5 after acknowledgements, headers take 5%, and overwritten data is sent again.

Equally busy volumes gain nothing. Forty such disks of 96 MiB on eight links of 100 Mbit/s, in tmpfs on a loaded machine, took 110.7 s with the order and 111.6 s without,
for a roofline of 54 s, with a p99 of 45 and 55 ms against 11 before. Their floor is about 80 s, if all moves ended at the same instant.
