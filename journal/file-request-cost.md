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

## Result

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

## Limits that remain

- **Creates are 15% slower** with spare CPUs, and about 30% without. `default_permissions` adds five requests to eight, and
  the second check of the parent directory adds one round trip to five.
- **One process's stat** has a third exchange with the kernel, about 24 µs on top of 130, which predicts a loss of 15%. The
  median latencies were 152 and 129 µs against 126 and 129; 21 bursts on a saturated machine gave 7,700 against 11,302.
- Without spare CPUs, or with fewer than four, 16 processes' stats stay about 35% slower.
- A file that was created through the mount keeps a lower bound of 0 until the kernel drops its inode, which takes 0.1 s after
  the last close from Linux 6.18 on. Until then, first-pass asynchronous overwrites of a new descriptor are still inspected.
- NFS was not changed. Its gateway adds one read per connection since 8336441, and the runs neither show nor exclude a loss.
