# File trees: the order of a mount's waits

**Problem.** Five deadlocks were open, four of them without any fault. Each wait of [0.5](file-capabilities.md#what-must-never-wait) had an escape for its known cycle,
which depended on the mount's own counters. [mounts.md](../../docs/internals/mounts.md) now has an order.

The sources that were read are `fs/fuse/`, `mm/truncate.c` and `mm/filemap.c` of Debian's 6.12.124, and `fs/fuse/notify.c` of a 7.x tree. The tests ran on 7.3.

## A write that waits for its buffer

A recall waited for the inode's lock, so that no other write came between the parts of a call. Its holder can wait for a page of any file, whose recall waits in the same way.

| option | result |
|---|---|
| Give up after a timeout | Ends the deadlock, and lets another write split the call. Rejected |
| Give up if any mount of the machine has a stalled read | The same, and it misses other file systems |
| Give up, and end the call with a short count if the file has changed | Rejected unbuilt. A request does not say whether it continues a call, and a program that repeats the rest is split all the same |
| Release the pages, and keep a lock against other changes | **Chosen.** A local file system has the same two levels: mapped stores ignore the inode's lock |

The timeout of 100 ms is now safe at any value. The lock's end needs no message: the owner recalls again, and the mount answers when it has the inode's lock.
The lock also protects a delayed caller of a `setattr`, which the mount had to watch in `/proc`.

One cycle remains by construction. A truncation holds its mount's writebacks back while it waits for the lock, whose holder needs those pages for its next part.
Only the truncation can yield, so it fails with `EINTR`.

The acquisitions of one file used to share one request. They now have one for each purpose, or a page read would wait behind a change. Letting a recalled mount's
acquisition skip the owner's queue was rejected by reading: its next acquisition often arrives together with its release, and would starve the others.

## A size that the kernel ignores

| option | result |
|---|---|
| Answer the page read although the kernel's size is too large | Shows zeros up to the old size after the truncation has returned. Kept only for a call that spans an eviction |
| Fail the read | SIGBUS |
| Refuse the call | `EOPNOTSUPP` is harmless for a copy. `EINTR` fails a valid `fallocate`, so it is kept only for callers that the mount cannot inspect |
| Lower the size in the `getxattr` of `security.capability` | **Chosen.** The caller holds the inode's lock, and the kernel still accepts a size |

## The randomized test

Twelve processes on three hosts use three files of two trees. Its first four long runs all hung, in two cycles that the reading had passed over as too unlikely:
[a probe for a chmod](../bugs/fuse/chmod_probe_waits_for_page.md), and [an eviction during a probe](../bugs/fuse/eviction_during_probe_deadlocks.md).
A host without file handles or inspectable callers joined the test after an older test had hung on such a mount. A [third cycle](../bugs/fuse/delayed_probe_deadlocks_truncation.md) showed
only after about 3 million calls, in runs of 1 to 5 minutes that add up to three hours.

## Cost

Calls per second of one thread, as the median (range) of six alternating runs of 1 s. The nodes used a tmpfs, and the 32-core machine had a load average above 100, so only
large differences would show.

| job | before | after |
|---|---|---|
| Write of 4 KiB | 4,153 (2,584–7,418) | 4,440 (2,432–9,564) |
| `ftruncate` | 2,292 (1,444–5,447) | 2,639 (1,154–5,122) |
| Copy of 4 KiB | 1,722 (847–2,518) | 1,966 (686–3,302) |
| Page faults on 8 MiB | 33 (9–41) | 33 (25–56) |
| One write on each of two mounts | 106 (97–238) | 163 (99–271) |
| One mapped store on each of two mounts | 79 (64–105) | 109 (90–143) |
| `fchmod` of a file that another mount has open | 356 (210–654) | 378 (227–686) |
