# File trees: the calls that bypass direct I/O

This is the design of 0.3 and 0.4. [Capabilities](file-capabilities.md) replace its refusals and its copies of pages.

**Problem.** With two mounts, `sendfile` and `copy_file_range` returned overwritten data, 50 of 100 alternating
`pwritev2(RWF_APPEND)` calls vanished, the writeback of a shared mapping zeroed appended bytes, and both mounts got an
exclusive `flock` on one directory. `tests/integration/test_file_coherence.py` reproduces the first three at 8336441.

The sources that were read are `fs/fuse/`, `fs/splice.c`, `fs/read_write.c` and `fs/locks.c` of Debian's 6.1.197 and
6.12.124. The tests ran on a kernel that calls itself 7.3.0.

## sendfile and splice

In 6.1, FUSE's `splice_read` goes through `read_iter`, and so honours direct I/O. Later kernels call `filemap_splice_read`,
which sends a request only for a page that is not cached, and checks no attributes. `do_splice_read` bypasses it for a
descriptor with `O_DIRECT`. In 6.12.124, `fuse_splice_read` tests for direct I/O again, by a patch that was posted in May 2026.
The wrong guess was that a later version number implies that patch: the test kernel lacks it. The mount therefore goes by
what it receives, a page-cache read from a thread in one of these calls.

A second `sendfile` of a page reaches no code of the mount, so the mount must keep the first from caching it.

| option | result |
|---|---|
| Invalidate the pages after the reply | Rejected: nothing makes the next call wait for that. An invalidation also sleeps on page locks that only this process can release, so a killed mount could not exit |
| Set `O_DIRECT` on the caller's descriptor through `pidfd_getfd` | Rejected: it changes another process's state, and the first call's pages stay cached for other descriptors |
| Fail the read with `EINVAL`, which `sendfile(2)` names as the sign to use `read` | **Chosen.** `readahead` and `fadvise` reads are refused too, since they would fill the cache. It breaks programs without a fallback, which `--cache-timeout` serves |

Page faults must be served, so pages that a mapping has cached remain visible to `sendfile`.

`copy_file_range` has a request of its own, which the mount now implements with reads and writes of 4 MiB. Before that
request, `generic_copy_file_checks` shortens the length to the kernel's file size, and at or beyond that size the call
returns 0 with no request. That part can be neither corrected nor refused.

## RWF_APPEND

`generic_write_checks` replaces the offset with the kernel's file size, and `fuse_write_flags` sends the descriptor's flags
with only the call's sync flags added. The request equals that of a `pwrite` at that offset.

| option | result |
|---|---|
| Refuse a write at the kernel's size if the file is longer | Rejected: mounts that each write their own segment of a file send exactly that |
| Read the flags from `/proc/TID/syscall` for every write | Built first, with no visible loss in 4 KiB overwrites ([file-permissions.md](file-permissions.md)). It could deadlock: the read waits for an `execve`, which waits for the process's asynchronous writes |
| Bound the kernel's size. Inspect no write below it, a write beyond it at once, and any other on a worker thread | **Chosen.** Only bounds are known, since the kernel drops some attribute replies. Page-cache reads use the worker too |

The deadlock follows from 6.12's `fs/exec.c`, which releases the old address space and closes descriptors under
`exec_update_lock`. Its test did not fail on the 7.3.0 kernel. The worker has a cost: the first sequential pass of 4 KiB
`libaio` overwrites at depth 16 fell from 5,635, 5,621 and 4,264 per second to 3,295, 3,678 and 2,602, in alternating runs on
a loaded machine. Page faults went from 196, 204 and 238 MiB/s to 203, 156 and 173, and writeback from 278, 335 and 304 to 345,
288 and 260. [file-request-cost.md](file-request-cost.md) removes most of these inspections.

Linux shows `running` for a thread that has queued its request and not slept yet. The mount waits for it, unless it goes on
to use 2 ms of CPU time, which marks its request as asynchronous. An `io_submit` write can also arrive when its thread is
already in a `pwritev2`. Such a write never extends the file, and the call's own request follows it, which tells them apart.
The flags of `io_uring` and `io_submit` requests are in the caller's memory, and may be gone by then.

## Writeback of shared mappings

The kernel sends whole pages, cut at its file size, and does not say which bytes were stored.

| option | result |
|---|---|
| Remember only where the file ended | Rejected: it keeps appends, and still undoes every other write to the page |
| Keep a copy of each page, and always write the differing runs | Rejected: new random data differs from zeros in 16 runs per page, and an array of small integers in 1,024 |
| Always read, merge and write if the change time is the same | Rejected: a mount's own parallel writebacks would conflict with each other |
| Write the whole pages if only this session's writebacks have changed the file since they were read; otherwise merge | **Chosen.** One writer costs no further round trip. Up to 16 runs are written by themselves, 16 more after each failed merge, and any number after 16 of those, so a busy appender cannot starve it |

The kernel reports no eviction. Bounding the copies by invalidating pages has the exit hazard above, so beyond 256 MiB
only a hash is kept, and a true conflict on such a page fails with `EIO`.

## Locks on directories

`fuse_dir_operations` has neither `flock` nor `lock`, in both versions, and the `flock` system call then uses the local lock
table. No request is sent, and the `opendir` before it is the same as for a listing. The call can be neither shared nor refused.
