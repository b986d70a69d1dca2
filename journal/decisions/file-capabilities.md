# File trees: capabilities with recall

**Problem.** Despite direct I/O and zero timeouts, the kernel uses a file's size, permissions, pages and a directory's path without
a request. Release 0.4 inferred that state: it kept ranges of possible sizes, watched its callers' threads in `/proc`, compared
each writeback with a copy of its page, refused `sendfile`, and exempted SQLite by its lock range. Twelve bugs stayed open, one of
which lost a store, and xfstests' `fsx` failed. The owner did not know who had a file open, so no mount could be told in time.

The sources that were read are `fs/fuse/` of Debian's 6.12.124, and in part of 6.1.197 and of a 7.x tree. The tests ran on 7.3,
and one on 6.1. The handling of writebacks that use copies of their pages (6.6 to 6.15) is from reading only.

## Where the table is

| option | result |
|---|---|
| In the owner's memory, carried by a handoff and reported again after a failover | Rejected unbuilt. After each failover, one dead mount would stop all changes for its session timeout, and the handoff would need a new message |
| Keys of the tree, which count while their session exists, as locks do | **Chosen.** Moves and failovers need no code and no pause. Each grant is a durable write |

Recalls and updates are not stored. A request that waits is itself the notice, so its resend to the next owner repeats that.
A conflicting change waits in the owner, which makes gateways of 0.4 recall too. If the generation ends after a change and before its
updates are acknowledged, the reply says so, and the client sends `AwaitUpdates`. Answering `unknown` instead would have turned
a handoff into `EIO` for a mount without `--retry-timeout`. A client of 0.4 skips that wait, and one that dies cannot send it, so each
mount also fetches its open files' attributes in a new generation.

A capability covers a whole file. Ranges would let mounts write disjoint parts in parallel, but a split write names only its
first part's range.

## What must never wait

An acknowledgement must not depend on another client, because the change that awaits it holds its own kernel's inode lock.
Each of these designs had a cycle, found by reading:

| step | cycle | instead |
|---|---|---|
| Drop all pages with one notification | It waits for a page that a new read has locked, and that read waits for the capability | The mount records which pages it has supplied. A waiting read proves its pages empty, and a further notification takes the rest |
| Apply every change by a `setattr` of the mount's own, which the kernel never ignores | It needs the inode's lock, whose holder can be a write that awaits the capability | A notification raises the size, and a probe's getattr changes the permissions. Neither takes that lock |
| Lower the size at once | The probe then waits for a locked page, the file grows meanwhile, and the probe later zeroes that page | The mount lowers a size only under the capability that lets it answer page reads. Until then its size is too large, which only misplaces an append's offset |
| Wait for that shrink in every truncation | The kernel holds the truncating mount's writebacks back, so that cannot release dirty pages | A mount without cached pages lends its capability and waits. One with pages does not wait |
| Take the inode's lock in every recall of *write* | Two mounts each write one file from a mapping of the other | The recall proceeds without the lock once a page read has waited for 1 s |
| Look a renamed directory up before the acknowledgement | Two mounts rename into one directory | A mount with a rename of its own acknowledges first |

## Reaching an inode

`open_by_handle_at` needs `CAP_DAC_READ_SEARCH`. Without it, a probe looks the file up in a reserved directory, which only the
mount's own threads can enter. That entry has a long timeout, so the root's lock is needed only after an eviction, and the probe gives up
after 5 s. Pinning it through a permanent clone of the mount was rejected: the mount would never learn of its `umount`. The clone
exists only while a file is open. Every kind of mount passes the same tests, so none is refused.

## What recalls do not replace

- `RWF_APPEND` is not in the request. When two mounts append at once, each kernel has chosen its offset before any request, and
  the loser's equals a `pwrite` at the old size. Taking it for a `pwrite` loses data, and `EINTR` fails valid calls of programs that
  write their own segments of a file. So that race still reads `/proc/TID/syscall`; 0.4 read it for every write.
- The same file still saves [a round trip of a stat](file-coherence.md#one-round-trip-for-a-stat).
- A kernel enters a directory without a request, so a capability for each would cost a durable write per lookup. The rename of a
  directory goes to every mount instead.
- `copy_file_range` discards whole pages. If one of those can hold other stores, the mount answers `EOPNOTSUPP`, and the kernel
  copies through a pipe.
- If a node's reserve is exhausted, no grant can be stored. `open` and `read` then work without one, and a page read fails.
- A recall drops pages that direct I/O has pinned, so the mount [stores a read's data itself](../bugs/fuse/read_into_mapping_is_lost.md).
- Two fallbacks give up the order between a size and the pages: a mount that cannot reach its own mount point, and a recall that
  proceeds without the inode's lock. A caller that was then delayed in the kernel while it applied a size dropped a later store, which
  `test_file_truncation_races.py` shows with a real-time thread on the caller's CPU. The mount now watches that caller in `/proc/TID/stat`,
  and releases no capability until it has slept interruptibly, run in user mode or sent a page read. Where it cannot see the caller,
  `msync` fails once a page beyond that size has been supplied.

## Failed

The first probe reported its end through the event loop's wake-up descriptor, which its own descriptor table had closed. Every
first probe hung. A pipe carries the results now. The mount also expected the latest accepted loss in its copy of the configuration,
which omits it, and repeated its commands for ever. A renewal's reply carries it now.

The fault campaign found a breach of P5. An append had taken effect and was waiting for a killed mount, and its `AwaitUpdates` waited
through every detach. It now waits only through a handoff. Until then every write also awaited its outcome, since the mount no
longer inspects its call. Only one that starts at the end of its thread's previous request does now.

The campaign later reported one more append that had waited for 30 s, through three detachments. Its record was lost. With a killed mount as the holder,
an append that awaits a recall is refused within 10 ms of a detach. One that awaits an update returns 1.0 s after it, and waits through a shorter
detachment, as through a handoff. The campaign ended each detachment after 0.5 s once the request was 20 s old, which explains the report.
It now waits 4 s for such a request; a queued one outlasts any detachment. Ending the wait at once was rejected: a move would then let the change
return before a slow mount's kernel has it.

An evicted mount first failed all its writebacks. The campaign's frozen mounts then lost stores that 0.4 had kept. Those writebacks
are now conditional on the file's change time, so they fail only if another client has changed the file.

Mapped stores beside another mount's appends took 0.5 to 0.7 s per call. Each acknowledgement waited 200 ms for the inode's lock,
whose holder was waiting for a page. That wait now ends when a page read waits.

A raise that waited for a locked page compared the kernel's size with the expected one for equality, and deadlocked in about half
of the runs of `test_calls_progress_beside_another_mounts_appends_and_chmods`. That value included the extension of a write whose
caller was waiting for the same page. The check now accepts any size from that of the raise on.
By reading, that check could pass before the notification had run, which would then undo the next shrink. It now also requires
that the notification's thread is blocked.

An NFS change starved beside a mount that wrote the file continuously. The owner refused the change after its recall, and reserved the
range for the resend (R11). Meanwhile the mount acquired the capability again, and its write awaited that reservation. The resend's
recall awaited that write, so the reservation always expired. A grant now awaits the reservations of its file. Beside one
such mount, an NFS client made 6 writes in 10 s with 10 reconnections before that, and 3,901 with none after it.

## Cost

Calls per second of one thread on files of 4 KiB, in three alternating runs. The 32-core machine had a load average of 200 to 330,
and the new build used `-O1`, so only the large differences mean anything.

| job | 0.4.0 | with capabilities | added durable writes per call |
|---|---|---|---|
| create, write, close | 193, 114, 195 | 193, 174, 157 | a batched release |
| `stat` | 1,451, 901, 948 | 1,133, 1,511, 1,058 | none |
| append | 730, 576, 504 | 375, 573, 380 | none |
| open, read, close | 784, 900, 523 | 256, 456, 281 | 1, and a batched release |
| `chmod` | 386, 309, 236 | 147, 188, 188 | 1, and a batched release |
| append while another mount has the file open | 858, 589, 693 | 163, 221, 235 | none, but a round trip to that mount |
| appends of two mounts to one file | 541, 401, 534 | 95, 115, 62 | 2 |

A killed mount delays changes to its open files, and all renames of directories, for its session timeout. An idle mount sends one
more request every 2 s.
