# File trees: no cache at the mount

**Problem.** A change must be visible on every other mount once its system call returns, attributes and names included
(P3). The kernel's FUSE client normally caches all three of data, attributes and names.

## Options

| Option | Result |
|---|---|
| Leases or delegations with recall | Rejected without building it. A frozen mount cannot answer a recall, and after it wakes only a clock could stop it from serving its cache. R8 trusts no clock. 0.5 uses [recalls](file-capabilities.md) for the state that the kernel caches in any case |
| Page cache, revalidated by size and modification time | Rejected on reasoning. `utimes` can restore both (now a test), the kernel splits unaligned writes, and it computes the offset of an append from a cached size |
| Cache directory entries and let the last request of a path walk validate them, with `ESTALE` forcing a new walk | Rejected on reasoning. Linux retries once, does not retry `fstat`, and checks no search permission on a cached entry |
| Direct I/O, zero timeouts, `default_permissions` | **Chosen** since 0.3.0; [file-permissions.md](file-permissions.md) has the cost |
| Direct I/O, zero timeouts, permissions checked by the owner | Chosen until 0.2.0. `strace -c` on the mount showed 2,001 sends for 1,000 `stat` calls of one name: a lookup and a getattr |

`--cache-timeout` remains as a switch. It is off by default because it gives up P3 for names and attributes.
docs/performance.md has what it gains.

## Round trips that were removed

- **open.** With zero timeouts, the same system call has just looked the name up, so the mount checks the access mode
  against that reply.
- **stat.** The next section.
- **close.** The mount knows which owners may hold locks, and sends nothing for the others.
- **fsync.** Writes are already durable. The mount must still answer it: with no handler, the kernel stopped asking, and
  `msync` succeeded for pages that were lost when the mount process died. The fault campaign found that.
- **getxattr** of `security.*` and `system.*`, which the kernel and `ls` ask for, is answered locally.
- **readdir** fetches 1,024 entries and an end flag at a time, whatever the size of the kernel's buffer.

## One round trip for a stat

A `stat` sends a lookup and a getattr. An `O_PATH` open and a later `fstat` send the same two requests, and another mount's
write can come between them. Nothing in the requests tells the two apart, so the evidence must come from elsewhere.

| option | result |
|---|---|
| Reuse the thread's previous lookup always | Built to find the limit: median 132 µs against 226. The `fstat` is stale |
| Reuse it within a time limit | Rejected: a write can be acknowledged within any limit, and R8 trusts no clock |
| Answer the lookup from a cache, and check it in the getattr | Rejected: `stat("name/child")` fails with a stale `ENOTDIR` and sends no getattr |
| Require the same line in `/proc/TID/syscall` at both requests | Rejected: `stat("file/")` ends after its lookup, and the next `stat` from the same call site can reach the file through `/proc/self/fd` or a bind mount |
| Read the path from the caller's memory | Rejected: the read can wait for a page fault that this mount must answer |
| Read `/proc/TID/syscall` at the lookup, and track which inodes anything but a `stat` has received | **Chosen** |
| Give such a lookup an attribute timeout, so that no getattr is sent | Not built. It would save the 25 µs of one exchange with the kernel. But Linux drops the later of two overlapping attribute updates, so an `O_PATH` open under another name could inherit the timeout |

A file other than a directory can be reached without a lookup only through a reference, and a `stat` leaves none. While every
reply for an inode has gone to a `stat`, each getattr therefore has its lookup in the same system call. Any doubt, such as
an unreadable `/proc`, marks the inode as referenced. Three details keep that true:

- Lookups are counted, because the forget of an evicted inode can arrive after a new lookup.
- An inode returns with a new generation, because `open_by_handle_at` finds a cached inode without a request.
- A `close` does not clear the mark, because `/proc/self/fd` turns an open file into an `O_PATH` descriptor without a
  request. Only the kernel knows that no reference is left, so the mount asks it to prune the inode and waits for the forget.

`test_getattr_without_a_lookup_sees_the_latest_change` fails in all three cases when the mark is ignored. In a 40 s run
with six writers, hard links and a move every 2 s, 169,000 stats and 5,400 `fstat` calls saw every acknowledged append;
119,000 reused their lookup.

On an 8-vCPU VM, nine alternating runs of 0.3 s, as the median (quartiles) per second:

| job | before | after |
|---|---|---|
| stat, 1 process | 5,739 (5,386–6,033) | 7,482 (6,950–7,801) |
| stat, 16 processes | 22,807 (21,886–23,286) | 17,943 (16,012–18,697); [file-throughput.md](file-throughput.md) has the fix |
| open, read, close | 3,681 (3,415–4,143) | 3,471 (3,258–3,683), since the kernel rebuilds pruned inodes |

Of the 130 µs that remain, two exchanges with the kernel take 24 µs each, the confirmed read 74 µs, and reading `/proc` about 7.

## What checking permissions only at the owner cost

Without `default_permissions` the kernel skips checks that never reach the server. Two would have been security holes:
protected hard links, now enforced by the owner, and opening a FIFO or a socket, now refused at the lookup.

The comparison with ext4 under random system calls found the rest:

- A bug: `O_CREAT | O_TRUNC` cleared the set-user-ID bit of the new file.
- Where two errors apply, Linux reports a type or lookup error before the owner can report `EACCES`. POSIX allows either,
  and the test lists the accepted pairs.
- `rename` returned `ESTALE` for a directory that the other mount had moved. The probable cause is that the kernel cannot
  relocate its old entry while it holds the rename mutex; a lookup beforehand cures it. A different node id per parent
  would avoid it, but breaks `getcwd` after a local rename. It is documented instead.

Direct I/O forbids shared mappings unless the server sets `FUSE_DIRECT_IO_ALLOW_MMAP` (Linux 6.6). libfuse 3.14 does not
know the flag, so the mount adds it to the INIT reply through `fuse_session_custom_io`.

## NFS replies need the previous attributes

The gateway left the optional `before` half of `wcc_data` out of every reply. Reading the replies for round trips to remove
showed what Linux does then: it attributes the whole change of a file's times to its own WRITE. In a QEMU guest with two
mounts that have separate caches, one mount cached a page, the other overwrote it, and the first wrote another page, closed
the file and opened it again. It read the old bytes, which breaks close-to-open consistency. That is now a test.

The owner now returns the size and times of each inode from before the command, in the same transaction, so a resent call
gets the same values. The untar of 200 files in the guest also fell from 2,029 calls to 1,827, because its ACCESS calls fell
from 208 to 7.

The same guest showed that the manual promised too much for `noac`. While a file is open for writing, Linux 6.1 defers the
invalidation of its pages, with or without these attributes.

## The page cache cannot be refused

A refusal reached the kernel as `EAGAIN` whatever had caused the request. For the writeback of a shared mapping, the
kernel then marked the page clean: `msync` failed once, and the stores were gone. For a page fault it sent `SIGBUS`, which
would end any program that runs from the mount during a handoff. Both were found by review and reproduced with a detached
tree. These two requests are now repeated without a limit. A limit would only make the same loss rarer.

A refused `setxattr` reached its caller as `EOPNOTSUPP`, to which Linux converts that call's `EAGAIN`. The fault campaign
found it. The mount now replies `EBUSY`.

[file-page-cache.md](file-page-cache.md) covers the calls that use the page cache or the kernel's file size despite direct I/O.
