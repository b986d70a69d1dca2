# Tenants' p99 during a drain at 25 Gbit/s

## The problem

With [streams](transfer-streams.md), three drains gave moved volumes a p99 of 303, 26 and 358 ms, against 27 to 43 ms with 0.4.0. Drains of disks alone had given 15 ms, so the
guess was that trees and buckets stall the event loops while their keys are ingested. That was wrong, and 0.4.0 has such values too.

All figures are from an idle 32-vCPU Zen 3 VM: `bench/drain --no-aged --link-rate 25gbit --data-size 10G`, without the wait for balancing.

## The trace

Every request's latency was matched with its volume, with each thread's run and run-queue time in steps of 20 ms, and with the sockets' queues. In each run with such a p99,
nearly all of the slowest 2% of the requests belonged to **one tenant's burst**: 7,600 requests of 32 KiB a second, for 200 ms. That is 5% of a drain's requests.

| the bursting volume | longest request, ms | its owner's loop: running + waiting for a CPU, % | its mirror's |
|---|---|---|---|
| A moved disk | 492 | 73 + 24 | 67 + 23 |
| A moved disk, among disks only | 150 | 82 + 16 | 69 + 20 |
| An unmoved bucket | 755 | 71 + 23 | 70 + 23 |
| An unmoved tree, with the transfers under `SCHED_IDLE` | 289 | 96 + 3 | 88 + 3 |
| No burst in the drain | 44 | | |

The latency grows steadily during the burst, and megabytes wait in the owner's sockets. So nothing stalls: both loops are saturated, and serve 20 to 60% of the arrivals.
Whether the moved or the unmoved volumes show it depends on who bursts. The three runs of 0.4.0, which were not traced, had 207 to 518 ms for the unmoved ones. The benchmark now also reports
steady and bursting tenants apart.

Before the drain, such a burst on a disk takes 3 to 13 ms, and occasionally 100. One on a tree or a bucket takes 10 to 170 ms. So a burst needs most of a loop by itself, and the drain removes the rest:

- The loops wait for a CPU for a fifth of the time, although six or seven CPUs are idle, all equally. The likely cause is that the kernel shortens its search for an idle CPU under load.
- The moves' calls and chunks take a quarter of each loop: 12 CPU s in a drain without tenants.
- Probably, the vCPUs are hardware threads, which slow each other down when 25 of 32 are busy. The cipher takes 0.26 s per GiB on an idle CPU, and took 0.4 to 0.5 in a drain.

The first and the last exist because one machine emulates four hosts, their links and their clients. A profile of such a tenant, on an Emerald Rapids VM, is flat: TCP and the links 18%, tmpfs 10%, copies 7%,
hashes 6% and the cipher 10%, with no function of the product above 4%.

## What was tried

Commas separate single runs. *Steady* covers the tenants that do not burst to 1,500 requests a second. All rows but the first have the [faster cipher](bulk-network-path.md#the-cipher-without-avx-512), which was removed later.
*Slack* relaxes the pull window's reply target although tenants are busy. *Slices* gives the event loops time slices of 100 µs. Temporary switches selected the variants.
In about half of the runs, 60% of the tenants had bursts instead of 20%.

| variant | ratio | steady tenants: median, ms | their p99 | longest request of each whole burst on a disk |
|---|---|---|---|---|
| **No change (kept)** | 2.62, 2.71 | 3.2, 3.3 | 23, 24 | 113, 169, 170 |
| The faster cipher | 2.30, 2.43 | 4.0, 3.0 | 34, 18 | 100 to 260 |
| Pauses on a saturated loop | 2.40 | 2.9 | 21 | 67, 187 |
| Those, slices, and nice 10 instead of 5 | 2.66 | 2.7 | 28 | 24 to 160 |
| Those, slices, and nice 19; the second pauses below 15% idle | 2.73, 2.71 | 2.5, 2.4 | 12, 16 | 36 to 138 |
| Slices and nice 19 | 2.54 | 2.7 | 20 | 45, 170 |
| Chunks of 4 MiB | 2.26 | 3.4 | 16 | |
| 4 MiB and slack | **1.92, 2.02** | 8.8, 7.4 | 52, 42 | |
| Those, slices, and nice 19 | 2.15, 2.43 | 4.4, 4.3 | 32, 31 | 113 to 157 |
| The same with five receiving threads per host instead of eight | 2.16 | 4.0 | 23 | |
| 4 MiB, slack, and `SCHED_IDLE` | 2.39, 2.62 | 2.1, 2.3 | 18, 17 | 98 to 126 |
| The same with four receiving threads per host | 2.30 | **2.0** | **12** | |

**No variant removes the bursts' latency,** and the others trade the ratio against the steady tenants.

- **The pauses** made a node start and serve no chunk or comparison while its loop was under 5% idle and had tenants' messages. The chunks that were already planned kept the CPUs
  busy, and the loop got back too little. Commit d8e34a03 has them, and the next removes them. Pausing the whole host was not built: the other hosts would take the CPUs.
- **Slack** is the fastest, and also what would keep a drain fast on CPUs that other work occupies. It more than doubles the tenants' latency, so it stays off while they are busy.
  At 10 Gbit/s it gave ratios of 1.16 and 1.17 instead of 1.18, for a p99 of 13 to 16 ms instead of 10.
- **`SCHED_IDLE`** with few threads is the best at an equal ratio, since it alone makes the kernel prefer a transfer's CPU for a waking loop: the loops' waits fell from 9 s to 3. But it gives a
  repair on a saturated host 0.3% of a CPU, and nice 19 gives it 1.5%. Either needs a way back to normal priority, which an unprivileged thread lacks. That is the design to try next, with `LimitNICE` in the unit.
- **Chunks of 4 MiB** gained in one run and not in two other pairs, and double a source's memory.

## The floors

| target | on that machine |
|---|---|
| A third of 0.4.0's p99 | With a burst, it needs a second thread per node for tenants' requests, or CPUs that the emulated hosts do not share. Without one, even `SCHED_IDLE` leaves 12 ms |
| Ratio 1.3 | Tenants take 10 of the 26 CPUs that the kernel keeps busy. The moves' 50 CPU s on the other 16 give 2.65, and on all 22 they would give 1.9. Without tenants the ratio is 1.8 |
| 50 Gbit/s for one volume | Twelve receiving threads instead of eight, chunks of 4 MiB and larger fragments all left the drain of 12 GiB at 1.9 to 2.1 s, with about 60 Gbit/s in total and 20 to 22 busy CPUs |

The rest of the transfer threads' profile has no large item that the product can remove. On an Emerald Rapids VM, the kernel's copies are 21% of their time at the source and 20% at
the receiver. Zeroing new pages of sockets and of the tmpfs is 9% at each end and a quarter of the jobs', hashes are 10%, and copies in user space 5 to 7%.

## Against 0.4.0

Alternating runs on new seeds, with the wait for balancing. Commit d154ede1 has the faster cipher, and 25045565 has not; each was a series of its own. The ratios of 0.4.0 in the first series
include two runs with 6 and 13 stolen seconds.

| version | ratio | p99 of moved volumes, ms | of unmoved ones | of tenants without bursts |
|---|---|---|---|---|
| d154ede1 | 2.42, 2.64, 2.53 | 13, 177, 61 | 15, 16, 272 | 14, 17, 27 |
| 0.4.0 | 5.51, 4.01, 4.49 | 20, 19, 17 | 160, 206, 17 | 20, 18, 15 |
| 25045565 | 2.75, 2.76 | 29, 473 | 265, 28 | 29, 56 |
| 0.4.0 | 4.08, 3.89, 4.26 | 17, 17, 241 | 23, 13, 18 | 17, 15, 21 |

Each value above 100 ms coincides with a burst. The faster drain is no gentler than 0.4.0's, and in the second series it was worse for steady tenants too; two runs cannot tell whether that is chance.

## The first working version

be85e26 runs the benchmark with one node per link. With `--nodes 8 --nodes-per-link 1 --link-rate 10gbit --data-size 8G --no-aged`, in one run each, its ratio was 5.18 and this version's 1.94, with the faster cipher.
The p99 of moved volumes was 32 and 42 ms, from 14 and 12 before the drain.

## The idle class, with a way back

Commit ae64ddc0 has the design that was named above, and the next one removes it. A guard thread reads the CPU time of a process's transfer threads every 50 ms. Above a tenth of a CPU it puts them
under `SCHED_IDLE`. Below that they either starve or have too little work to delay anyone, and return to nice 5, with a delay that doubles up to 2 s. Leaving the class needs `CAP_SYS_NICE` or `LimitNICE`.

The rows are single runs of seed 702 on the same kind of VM, without the wait for balancing and without the read-back, selected by temporary switches. Twelve runs with over 7 stolen seconds are omitted.
*Large* means chunks of 4 MiB and fragments of twice the size. The first four rows are of b8a1312f, and the others have [the recorded profile](profile-guided.md) and
[Libgcrypt's cipher](bulk-network-path.md#the-cipher-without-avx-512). A `*` marks a run in which a burst took over 100 ms, which also delays the burster's neighbours.

| variant | ratio | steady tenants: median; p99, ms | the loops' wait for a CPU, s |
|---|---|---|---|
| Before, in two runs | 2.67, 2.94 | 3.0; 18\*, and 3.6; 27\* | 10.6, 11.4 |
| `SCHED_IDLE` and slack | 2.95 | 2.1; 20\* | 3.4 |
| The same, large, with five receiving threads | 3.02 | 2.3; 8.8 | 3.3 |
| Nice 19, slack, large | 2.62 | 3.9; 20 | 9.6 |
| The recorded profile, with OpenSSL's cipher | 2.59 | 2.7; 14 | 10.5 |
| **Large, and waits for a CPU add no thread** | **2.35** | **2.4; 14** | 7.9 |
| Large; the threads yield every 100 µs and have slices of 500 µs, and the loops of 100 µs | 2.32 | 2.9; 15 | 10.1 |
| The same with slack | 2.35 | 7.0; 41 | 14.0 |
| Large, yields and nice 19 | 2.59 | 2.7; 18 | 10.1 |
| Large, slack, and all transfer threads on every second CPU | 2.23 | 4.0; 30\* | 9.7 |
| Large, slack, the guard, and threads pinned to their CPU while they sleep | 2.81 | 1.7; 26\* | 3.3 |
| The same with jobs at nice 5, and fewer threads; its roofline was 12% higher | 2.63 | 1.5; 11 | 2.6 |
| Large, slack, the guard, jobs at nice 5, and senders and receivers on separate CPUs | 2.83 | **1.4; 10** | 2.5 |

- **The idle class lost.** It lowers the median by two fifths and the p99 by a quarter, but the drain takes a fifth longer, and the p99 still misses a third of 0.4.0's. At 10 Gbit/s it gained almost nothing: 12.5 ms
  against 14.0, for a ratio of 1.25 against 1.21.
- **It stacks the threads.** The kernel takes a CPU that runs only such threads for a free one, also when it wakes another of them. Without pinning, a drain at 10 Gbit/s had a ratio of 1.63 and 1.98, and one volume
  took 3.2 s instead of 2.2, on 15 busy CPUs. Pinning a sleeping thread cures most of that, but with tenants the threads still waited for 70 s, beside eight idle CPUs.
- **Kept: a wait for a CPU counts as load only up to a quarter of the running time.** Before, scarce CPUs made every thread seem saturated, so nodes added threads. The measured variant ignored waits altogether, and
  together with *large* the senders' and receivers' waits fell from 27 s to 17, and their switches by half. The quarter lets one large volume still get further threads. The cost is that a repair on a saturated host keeps one thread per node.
- **Kept: fragments of twice the size beyond 10 Gbit/s.** Their gain by itself was not measured, since that run met 263 stolen seconds.
- **Chunks stay at 2 MiB.** Twice that saves the loops at most 0.04 s per GiB, but halves the number of transfers that a source with a disk can serve within its memory limit.
- **Yields** gave a p99 of 9 ms instead of 14 in one run at 10 Gbit/s, nothing at 25, and cost 5% of the CPU time. One run did not justify them.

The guess was that the bursts of moves at a drain's start set the steady tenants' p99. They do only under `SCHED_IDLE`, where the slowest 3% take 9 to 17 ms in the first 0.4 s, and 4 to 6 afterwards.
