# A read into a shared mapping is lost

**Status:** open.

**Symptom:** A program reads from a mount into a shared mapping of a tree's file. `read` and `msync` succeed, but the mapping and the
file keep their old bytes. These are the lost reads of 500, beside one other call every 2 ms, in one run each on Linux 7.3:

| the other call | 0.4.0 | with [capabilities](file-capabilities.md) |
|---|---|---|
| none | 0 | 0 |
| the same mount writes another page of the mapped file | 0 | 0 |
| the same mount writes other bytes of that page | 38 | 64 |
| another mount writes other bytes of that page | 0 | 11 |
| another mount writes another page | 0 | 13 |
| another mount reads the file through a mapping | 0 | 8 |

**Cause:** Every `read` on a mount is direct I/O. The kernel pins the buffer's pages before it sends the request, and copies the
reply into them. An invalidation in between removes such a page from the file despite the pin, so the data goes to a page that
nothing maps. A write invalidates its own pages, and a recall all of them, so capabilities have widened the trigger. By reading,
anything else that pins the pages is affected too: an `O_DIRECT` read from another file system, or a registered buffer of `io_uring`.

**Options, none built:**

- Delay each invalidation until the running reads have ended. A pin precedes its request, so the next read races in the same way.
- Find the buffer in `/proc/TID/syscall`, and fail the read with `EINTR` after an invalidation. The time of the pin is unknown, so
  calls without a race would fail too, and many programs do not repeat them.
- Copy the data again with `process_vm_writev`. That needs ptrace access, and pins the pages itself.

**Test:** tests/known_bugs/scripts/read_into_mapping_is_lost.py.
