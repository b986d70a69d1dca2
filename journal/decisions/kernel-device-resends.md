# A kernel device's write takes effect at most once

## Problem

Linux's NBD driver resends every unanswered request on the next socket. `fhv map` closed its socket at each timeout and growth, and lost it
in a crash, and then executed the resend as a new write. Two scripts showed A, B, A on one block, with success for both writers.

## Fewer resends

The server no longer closes the socket. It shares the vhost gateway's `DiskAccess`, which opens the export again on the same socket, and
answers a timeout with `EIO`. The first design rejected that answer, since only a closed connection fences the write. A new connection id
does so too. Only the end of a server now causes a resend.

## Recognizing a resend

These options were compared by reading `drivers/block/nbd.c` and `block/blk-mq.c` of Linux 6.1 and 6.12. Only the last was built.

| identity of a request | outcome |
|---|---|
| None: fail every write that may be a resend | Each crash of a server would abort ext4's journal |
| None: the supervisor keeps the socket | `--foreground` has no supervisor, and the position in the stream is lost |
| The cookie | Its upper half changes at each transmission |
| The range | A concurrent write of that range would get the first one's result, and be lost |
| The range and a hash of the data | A page can change during its writeback. The unmatched record would later swallow a write of the old content |
| The tag, which is the cookie's lower half | Chosen. A request keeps it until it ends, but only without an I/O scheduler, so the server sets `none` |

The first version read the cookie in network order, and passed on Linux 6.12. Linux 6.1 sends it in the machine's order, so the write ran twice
there. The server now takes the order in which the queue's index is 0.

A record holds the tag, the range and the request id. The successor sends that id, and the volume returns the stored result or executes the
write. An attempt whose epoch was rejected uses up a request number, so the successor walks through the numbers that the record lists.

## A resend with another range

A wrong assumption was that a request keeps its range. A requeued request waits in blk-mq's software queue, where the kernel merges adjacent
writes into it even without a scheduler.

| option | outcome |
|---|---|
| The queue attribute `nomerges` = 2 | Passes the reproduction. It also ends the merging of a raw device's buffered writes, which the kernel submits page by page. 32 MiB of them became 8,192 requests instead of 256, and took 5.0 to 5.3 s instead of 4.2 to 4.6 s (three alternating runs of `dd` in an emulated guest, load average above 40) |
| Fail a resend whose range has grown | Not built: a crash under a backlog would abort ext4's journal |
| Split the resend | Chosen. The recorded range keeps its id, and each merged range gets a record with the same tag, so a second crash changes nothing |

## A server without the journal in between

A server of 0.5 leaves the file as it is, and leaves no trace in the kernel but the cookie's count of transmissions. The kernel transmits a request once on
each connection, so a record counts the later connections. If the cookie's count has grown by more, the record is ambiguous.

A signal that interrupts a transmission before its first byte also increases the count, and the resend then fails. That was not reproduced.

The bound is too high if a server with the journal dies before the resend, and one of 0.5 follows. So a record also counts the resends that
servers have recorded, and any further transmission makes the request a possible resend ([nbd-resends.md](nbd-resends.md)).

| option | outcome |
|---|---|
| Fail every write with an unrecorded transmission | Two crashes in succession would abort ext4's journal without any rollback |
| Leave a value in `io_timeout` that 0.5 overwrites | Reading a queue's attribute can wait for a change of the scheduler, and that for the resend |
| Send the recorded id, and then compare the range with the data | Chosen. It fails only a write that would be dropped or repeated |

## A crash during a resize

Linux 6.12 waits for the requests in progress with the generic netlink mutex and the device's `config_lock`. A new socket, a disconnection and
every ioctl need one of those, and `nbd_xmit_timeout` ends no request while the socket's cookie is unchanged. These options were examined in
`drivers/block/nbd.c` of 6.12.124, and only the last was built:

| option | why not |
|---|---|
| `NBD_ATTR_TIMEOUT` during the resize | The kernel then requeues and fails the requests, which releases the locks. It cannot tell a dead socket from a slow disk, so the timeout must be `--retry-timeout`. Generic netlink would block for that long, and the file system would then get `EIO` |
| A second, spare connection | With two, every expired timer kills a socket, so a request of 3 s would |
| Drain the queue through a write to sysfs first | That freeze ends before the resize begins, and new requests enter in between |
| Keep that freeze pending with one unanswered request, which a child answers after it has started the resize | It narrows the window. A request that has entered the queue but has not been sent is invisible to the server, and reopens it |
| A child that keeps the socket and fails the requests | It needs their cookies and the position in the stream, and one wrong cookie ends the connection |
| A child that makes the change, and keeps the socket and that position for the successor | Chosen |

No signal ends the child while it waits in the kernel, so its descriptors outlast a kill of every process. The successor finds it by a lock, and copies them with `pidfd_getfd`.
Recording every request would cost a copy of each. So the server first finishes those in progress, and then serves one at a time, from memory that the child shares. `recvmmsg` stores the
received size there, as `sendmmsg` does for the replies. A successor executes an unanswered request again under its recorded id, or sends the rest of its reply.

In a guest with 12 writers and readers of 2 MiB, three resizes met 11 kills of the server, one of them with its supervisor. No request failed, and all data was right.
The cost is that one slow request delays the others during a resize, on Linux 6.1 too. Outside a resize, each request sets one more flag.

## Whether the kernel has the reply

A program that rewrites one block gets the same tag and range each time, so the record must end exactly when the reply is sent. Ending it
earlier repeats a write, and ending it later loses one. `sendmmsg` stores the number of sent bytes in its argument before it returns, and that
argument lies in the record's file. A test starts a successor after every instruction.

This assumes that the kernel reads the replies in a closed socket before the successor replaces it, which is at least 100 ms later.

The kernel fails a request by itself only after a new socket has requeued it, and there has then been none for the timeout. A record that
can have met this is ambiguous, and the write that matches it fails.

## Cost

Direct writes of `dd` in an emulated guest, in eight alternating runs on a 32-core machine with a load average above 50. The table has the
median and the range. The noise exceeds the differences.

| load | before | after |
|---|---|---|
| 1,000 writes of 4 KiB | 5.6 s (4.1 to 5.9) | 5.1 s (4.4 to 6.8) |
| 8 writes of 4 MiB | 2.4 s (2.0 to 2.7) | 2.2 s (1.9 to 3.1) |
