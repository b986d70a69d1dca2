# A read into a shared mapping is lost

**Status:** fixed in 0.5.0 for every read whose buffer the mount can find. The rest is a [limit of the kernel](#buffers-that-no-mount-can-find).

**Symptom:** A program reads from a mount into a shared mapping of a tree's file. `read` and `msync` succeed, but the mapping and the
file keep their old bytes. These are the lost reads of 500, beside one other call every 2 ms, in one run each on Linux 7.3:

| the other call | 0.4.0 | with [capabilities](../../decisions/file-capabilities.md) |
|---|---|---|
| none | 0 | 0 |
| the same mount writes another page of the mapped file | 0 | 0 |
| the same mount writes other bytes of that page | 38 | 64 |
| another mount writes other bytes of that page | 0 | 11 |
| another mount writes another page | 0 | 13 |
| another mount reads the file through a mapping | 0 | 8 |

**Cause:** Every `read` on a mount is direct I/O. The kernel pins the buffer's pages before it sends the request, and copies the
reply into them. An invalidation in between removes such a page from the file despite the pin, so the data goes to a page that
nothing maps. A write invalidates its own pages, and a recall all of them, so capabilities widened the trigger.
`invalidate_inode_pages2_range` ignores a page's references, and the kernel also calls it by itself, before any request, in each
`mmap` and write of the file. No order of the mount's own steps can therefore keep the page.

**Fix:** Before it replies, the mount finds the buffer in `/proc/TID/syscall`. If that lies in a shared mapping of a tree, a thread
stores the data there through `/proc/TID/mem`, reads each page back, and repeats the store until they agree. A store pins its page too,
but one that a later load shows is in a page of the file. The reply then copies the same bytes again, or into dropped pages.

The mapping can belong to another mount's process. Each mount that has supplied a page of a file that is open for reading and writing
therefore locks one byte of `/dev/fuse`, and reads are inspected only while such a lock exists. A read of 4 KiB then takes 92, 89 and 81 µs instead of
43, 40 and 40 µs, in alternating runs of an `-O1` build on loopback. Each inspection started a thread. With reused threads, such a read takes 64, 70 and 69 µs instead of
109, 115 and 112 µs, and one without an inspection 52 to 64 µs, in alternating runs on a busier machine.

One `io_submit` can read a range several times. The mount first protected none of those reads, because the buffer of a finished one can
have another use. They run in order, so it now records each thread's position in its call.

**Other options:**

- Delay each invalidation until the running reads have ended. A pin precedes its request, so the next read races in the same way.
- Fail the read with `EINTR` after an invalidation. The time of the pin is unknown, so calls without a race would fail too.
- Read through the page cache, which pins nothing. The same flag of `open` selects cached writes, which the kernel splits at
  partial pages, so writes would stop being atomic. A page read also cannot return `EAGAIN`.
- Write the data to the mapped file at its owner. That costs a writeback, a durable write and a page read per call even without a race.
- `process_vm_writev`. It names a thread, whose id can pass to another program while the store waits for a page.

**Test:** `tests/integration/test_file_mapped_buffers.py`. Without the fix, its cases lose 4 to 23 of 200 small reads, and 3 of 3 large ones.

## Buffers that no mount can find

`io_uring` has consumed its entry before the request, an `O_DIRECT` read from another file system sends none, and some callers may not be
inspected. Protecting those needs an invalidation that respects pins. In these trials on Linux 7.3, a stopped source kept the buffer pinned
while the other call ran:

| mapped file | the other call | result |
|---|---|---|
| ext4 or a tree | none | The data arrives |
| ext4 | an `O_DIRECT` write to other bytes of the page | Lost |
| a tree | `mmap` on the same mount, whose process is stopped | Lost |
| a tree | another mount's write to other bytes of the page | Lost |
| a tree | `open` on the same mount | Lost. It arrives with `FOPEN_KEEP_CACHE`, which a mapped file's opens now have |
| a tree | `POSIX_FADV_DONTNEED`, as a replacement for the recall's notification | It respects the pin, but drops no mapped page at all |
| a tree | `MADV_PAGEOUT`, likewise | It respects the pin, but drops no page that two processes map |

No fix is left to try:

- The kernel loses the data while the mount is stopped, so no step of a mount prevents that. `fuse_file_mmap` invalidates the file for each
  `FOPEN_DIRECT_IO` descriptor. Without that flag, reads would skip the owner and writes would not be atomic, and recalls would still lose the data.
- A file system must drop a mapped page to show another client's write, and the only function that always does so ignores pins by design, as the
  comment on `invalidate_complete_folio2` in Linux 6.12 says. The NFS client calls it too, in `nfs_invalidate_mapping`; that was read and not run.
- The mount could keep each dropped page in a pipe, and write later changes of it back. Nothing reports the end of a pin, so it would keep and compare
  all of them for ever, and a load after the read would still miss the data. This was not built.

`tests/known_bugs/test_mount_limits.py` shows the limit.
