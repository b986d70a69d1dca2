# File trees: winning back the cost of the permission checks

**Problem.** [tenant-io-after-fixes.md](tenant-io-after-fixes.md) found stats and creates on the mount 28 to 38% slower than
at 8336441, and [file-page-cache.md](file-page-cache.md) found first-pass `libaio` overwrites 40% slower. The limit was 5%.

## Counts

Per operation of one process, from `strace -f` on the mount. Waits and empty reads are left out, since tracing changes them.

| job | binary | kernel requests | owner round trips | reads of `/proc` |
|---|---|---|---|---|
| `stat` in an open directory | 8336441 | 2 | 1 | 1 |
| | before | 3 | 1, and 2 at a name's first visit | 1 |
| | after | 3 | 1, and 2 at about one first visit in 8 | 1 |
| create, write, fsync, close, by a path of three names | 8336441 | 8 | 5 | 0 |
| | before | 13 | 7 | 1 |
| | after | 13 | 6 | 1 |
| first-pass 4 KiB `libaio` overwrite | 8336441 and after | 1 | 1 | 0 |

The first-visit share follows from the page size and was not traced. With 16 processes, `perf` put 31% of the mount's CPU time
into the write of replies, nearly all of it the caller's wake-up, and 17% into being preempted by that caller. `/proc` took
9% for stats. The mount's time is therefore proportional to the number of requests, and one thread served all of them.

## Options

All runs were on a 32-vCPU VM with a load average of 28 to 77. Identical mounts differed by up to 30% in the median of five to
seven bursts. That was learnt by accident: the first three comparisons of variants never passed their switches to the mount.

| option | result |
|---|---|
| Up to three threads write the small replies while three or more callers wait | **Chosen.** By itself, 16 processes: 15,614 to 35,888 stats per second, and 3,767 to 5,515 creates. The threads poll for 50 µs, so the mount's CPU time rises from 64 to 92 µs per stat and from 277 to 492 µs per create |
| The same on a saturated machine (the commit "Write a contended mount's replies on separate threads") | Removed. With polls of 0, 15 and 50 µs, creates went from 2,655 to 2,524, 2,301 and 2,126, and stats from 9,911 to 9,608, 10,726 and 6,802. The threads now run only where the event loop may poll |
| Several threads read `/dev/fuse` | Not built. Reading is 8% of the time, and the reuse of replies needs each caller's requests in one place |
| 4 or 24 messages per pass instead of 8, or keeping the threads in use 8 times as long | No difference: 2,568, 2,712 and 2,524 creates against 2,670 |
| After 8 missed lookups in a directory of an unchanged tree, list its next 64 entries into the entry cache | **Chosen** for the count. Its time was not measured by itself |
| Keep the names of a directory that was seen empty, while the previous change time in each reply shows that only this mount has added to it | **Chosen** for the count. On loopback it is within the noise: 2,552 to 2,620 creates, and 771 to 743 µs of CPU |
| Start the lower bound of the kernel's file size at the smallest size that the kernel has received for the inode | **Chosen.** 7,883 to 12,840 overwrites per second against 14,841 at 8336441, and in a second run 16,384 to 29,898 against 38,280. The mount's system calls now equal those of 8336441; the rest of the gap was not traced |
| Read `/proc` during the round trip of the directory's getattr | Removed: 7,682 stats against 7,700 |
| Give a `stat`'s lookup an attribute timeout, to drop the last getattr | Built without its safeguards, to find the limit: 6,717 and 8,005 against 7,700, in the noise. It would need an invalidation before every other reply for the inode, including one that the kernel has not instantiated yet |
| Answer the second getattr of a create's directory from the first | Rejected: `open("name/", O_CREAT)` ends after the first, so the next call would be checked against an old mode |

## Result of those options

Per second. The bursts are the median (range) of seven of 0.2 s, alternating, at a load average near 30. The other rows are
alternating runs of `bench/io --nodes 3 --duration 1500ms --data-size 1G`.

| job | 8336441 | before | after |
|---|---|---|---|
| stat, 16 processes, bursts | 27,653 (23,555–28,936) | 13,706 (11,354–18,719) | 35,888 (34,141–42,449) |
| create, 16 processes, bursts | 6,474 (5,242–7,099) | 4,207 (2,706–4,758) | 5,515 (4,293–6,389) |
| `file_stat_1` | 6,157, 6,599 | | 5,374, 7,340 |
| `file_stat_16` | 24,075, 27,883 | | 45,695, 46,711 |
| `file_create_fsync_16` | 1,423, 3,562, 4,295 | | 1,106, 3,119, 2,513 |
| `nfs_create_fsync_16` | 1,452, 4,674, 2,560 | | 2,458, 4,297, 1,797 |

## Waking the caller on its own CPU

On an idle 32-vCPU VM, `bench/io --duration 1s --data-size 512M` still showed these losses. Two of three runs of 8336441
exceeded the time limit that was set for them, so its column is one run.

| per second | 8336441 | 6976dfa |
|---|---|---|
| `file_stat_1` | 8,092 | 5,613, 5,515, 1,969 |
| `file_read_4k_1` | 3,668 | 2,501, 2,786, 2,272 |
| `file_create_fsync_1` | 824 | 592, 699, 562 |
| `file_create_fsync_16` | 4,997 | 4,156, 4,573, 3,395 |
| `file_untar` | 368 | 311, 343, 204 |

The added requests cannot be removed without weakening a check, so the cost of an exchange had to fall. With one caller, `perf`
showed the mount waiting for two thirds of the time, and most of the rest inside the wake-up of the caller's idle CPU.

All further figures are medians of five to nine alternating bursts of 0.15 to 0.25 s with that benchmark's loops, on three nodes and
a shared VM whose builds were paused. Identical mounts differed by 6%.

| one caller, per second | stat | open, read, close | create |
|---|---|---|---|
| 8336441 | 6,710 | 2,921 | 609 |
| 6976dfa | 5,111 | 2,072 | 527 |
| A `SCHED_IDLE` loop keeps the caller's CPU from halting | 5,497 | 2,366 | 498 |
| The caller and the mount are pinned to one CPU | 9,233 | 3,658 | 670 |

The guess that the halted CPU is slow to wake was therefore wrong: the interrupt between CPUs is the cost. The mount cannot pin
its callers, and Linux moves a woken thread off a busy CPU, unless only `SCHED_IDLE` threads run there.

| option | result |
|---|---|
| The event loop follows the caller, as `SCHED_IDLE` | Not built. Any thread could starve the whole mount and its session, and only root can restore the policy |
| A `SCHED_IDLE` thread on the caller's CPU writes only the replies; the loop withdraws one after 15 µs, and repeats a write after 1 ms | **Chosen.** Stats 5,626 to 9,658, reads 2,317 to 3,840, creates 598 to 837, untar 301 to 398. 2 to 4% of the replies are withdrawn. The p99 falls too: 365 to 316 µs for stats and 788 to 685 for reads |
| One such thread for each of up to 8 callers | **Chosen.** Stats of 2 callers 9,647 to 18,027, of 4 17,272 to 22,436, of 8 28,222 to 33,698. Creates of 4 callers 1,639 to 1,751, of 8 2,316 to 2,651 |
| The same for 16 callers | Rejected: 4,622 creates against 4,782, for 3,237 µs of CPU each against 1,044 |
| The shared threads stay in use for 1,024 requests instead of 64 | **Chosen.** Creates of 16 callers 3,643 to 3,910 |
| They also poll for 200 µs instead of 50, and one starts for each queued reply instead of every second | **Chosen.** 3,910 to 4,084. Replies come in commit batches, and waking these threads took 17% of the loop's time. 400 and 1,000 µs gave 3,993 and 3,913, two threads 3,563, and five no gain |

| per second | 8336441 | 6976dfa | after | the mount's CPU time per call, in that order |
|---|---|---|---|---|
| stat, 1 process | 8,168 (6,889–9,893) | 6,108 (5,024–7,730) | 11,571 (10,502–12,381) | 124, 166, 157 µs |
| stat, 16 processes | 25,328 (20,849–28,732) | 37,291 (35,950–40,194) | 40,874 (35,027–44,129) | 40, 95, 103 µs |
| open, read, close | 3,888 (3,750–4,690) | 2,503 (2,171–3,311) | 5,151 (4,865–6,227) | 262, 408, 332 µs |
| create, 1 process | 797 (678–858) | 611 (532–674) | 762 (688–853) | 1,296, 1,669, 2,464 µs |
| create, 16 processes | 5,381 (4,571–5,982) | 4,608 (3,976–5,589) | 5,223 (3,495–5,809) | 212, 587, 1,069 µs |

The added CPU time is polling, which stops without spare CPUs. The complete `bench/io` has not been repeated on an idle machine
since this change. Under a load average of 40, its runs differed by a factor of two or more in both directions.

First-pass `libaio` overwrites have no loss that these bursts resolve: 13,320 and 13,659 per second at 8336441 against 12,783 and
13,699 at 6976dfa, with ranges of 4,000 to 21,000, and 45 to 47 µs of the mount's CPU time for both. Two shorter series had shown
losses of 16% and 8%.

## Limits that remain

- **Creates** are 3 to 4% slower with 1 and with 16 processes, which is within the noise, and 12 to 20% slower with 4 and 8.
  `default_permissions` adds five requests to eight, and the second check of the parent directory adds one round trip to five.
- **Without spare CPUs, or with fewer than four,** no reply thread runs, and stats and creates stay 30 to 35% slower. With
  `FHV_POLLING=off` at a load average of 45, stats were 22% slower, creates 6 to 24%, and opening, reading and closing one of 64
  files 70% (1,043 against 3,588). That last loss was not traced. A file that is reopened within 0.1 s costs one more round trip.
- A file that was created through the mount keeps a lower bound of 0 until the kernel drops its inode, which takes 0.1 s after
  the last close from Linux 6.18 on. Until then, first-pass asynchronous overwrites of a new descriptor are still inspected.
- NFS was not changed. Its gateway adds one read per connection since 8336441, and the runs neither show nor exclude a loss.
