# What a restarted vhost gateway may assume

## Problem

QEMU starts a device's queues at every reconnection, whether the guest runs, is paused or has migrated, and tells the gateway nothing
about that. Scripts with QEMU 7.2 showed an old write over a newer one, and outdated read buffers after a migration.

## The guest may have migrated

| option | outcome |
|---|---|
| The destination fences the source's process | It cannot name that process. The request can have been submitted while no gateway ran, and the rings have no spare field |
| Wait for a notification of the guest | A guest that waits for the unfinished request would hang for ever |
| Wait only while QEMU logs | Chosen. `memory_global_dirty_log_stop` postpones the end of the logging until the guest runs, so a source in `postmigrate` still logs. The wait ends at the next submission, or with the migration |

A paused guest's queues are not stopped by a migration. If logging starts while inherited requests are in progress, the gateway delays its
reply until they are complete.

## The marks are lost

QEMU frees the dirty log unread when the socket closes. The next gateway marks every page, but the migration can end before
one connects. Only the last of these options was built:

| option | outcome |
|---|---|
| Mark every page at `SIGTERM` | QEMU discards those marks too, and a crash runs no code |
| Complete a read only once QEMU has cleared its marks | QEMU reads the log once in each pass, so every read of a migrating guest would take seconds or minutes |
| Repeat the reads on the destination | Their descriptors have been reused, and the guest may have changed the buffers |
| Make QEMU read the log, or refuse the migration | No back-end message does either. A migration blocker ends with the connection, and `virtio_load` checks only indexes that the guest sees too |
| Keep the socket open in a child process until QEMU has read the marks | Chosen. It covers a crash and `SIGTERM`, and costs nothing outside migrations |

The child must not leave QEMU waiting, which holds its global lock during a request. It closes the socket at a message that it cannot answer, such as the
end of the logging. The exception is `GET_VRING_BASE`, since QEMU reads the log only after it. The child knows no queue's position, so it replies with
zeros. `vhost_user_read_header` fails without closing the socket, and `vhost_virtqueue_stop` takes the position from the used ring. Zeros for every
request were the first idea, but a failure while QEMU starts its logging aborts it. The gateway receives each header into shared memory, so the child also knows a
`GET_VRING_BASE` that was in progress.

The first version closed the socket once the stop had emptied the log. A guest that then resumed on the source had lost its disk, since QEMU 7.2 ignores the
close of a stopped device and never reconnects. The child now stays until QEMU fails to start the device, and closes the socket itself.

The guest's requests wait for up to one pass, or until the migration ends if another device keeps marking the same pages. The loss remains if the child is
killed too, or if the gateway dies within its handling of another message. That fix belongs in `vhost_user_async_close`, which clears `started` before the log
is read, in 7.2 as in QEMU's current branch.

A second attempt kept the socket open without any process: the child sent QEMU its own descriptor with an out-of-band byte, which QEMU never reads. With both processes killed,
QEMU 7.2 then saw no close, but hung at the guest's stop, with its monitor, since nothing answered `GET_VRING_BASE`. No later gateway can reach that socket without the right to trace QEMU, so the guest is lost.
Without the byte, the same run gave the destination 917,504 outdated bytes. Queuing the reply in advance fails while the gateway lives, since QEMU would take it for the reply to its next request.
A descriptor store of systemd hangs QEMU in the same way until a gateway returns, and a gateway that returns needs no store.

In 1 of 12 runs of the script, the guest's kernel panicked on the destination with a corrupt timer list, which the gateway never writes. QEMU
before 9.0 can miss an emulated CPU's stores after a pass (its commit 03bfc2188f06), and the extra pass exposes that. This cause was not confirmed.

## A write has taken effect

Each queue has a file with one record for each head descriptor: the part of the request in progress, and its request id. The placeholders in
the used ring already show exactly which requests are unfinished, so the next gateway keeps those records and clears the others. A record ends
after its completion is published, and before the next request is taken.

The first version assumed that an unfinished head still has the request of its record. That is wrong after a gateway of 0.5, which
completes requests and leaves the file as it is.

| option | outcome |
|---|---|
| Compare the type and the range | Not enough alone: a guest rewrites the same sectors, such as those of a log |
| Also compare a checksum of the data | A guest may change a buffer during its write, and may write equal data again. It costs a pass over the data |
| Record the ring's used index | It has 16 bits, and a busy queue wraps it within seconds |
| Store `0xf4` in the request's status byte | Chosen, with the type and the range. Every completion of every release overwrites that byte. Between the final status and the publication of the completion, the record has the used index instead |

A false match now needs the same head, type and range, and either a driver that submits the status `0xf4`, or a kill between those two
stores followed by a multiple of 65,536 completions.

## The write has taken effect on another host

The file stays on its host, so the destination of a migration without a source gateway has no id for a write with the status `0xf4`.

| option | outcome |
|---|---|
| Put the id into the placeholder | Its bits are all in use, and a gateway of 0.5 would lose the requests of another format |
| Derive the id from the guest's memory | Equal guests have equal ring addresses, and the indexes wrap. A false match would drop an ordinary write |
| Fail the write unless the disk has its data | A guest that has the disk to itself would get I/O errors for writes that never ran |
| Do so only if the disk records a third writer | One that has written and closed leaves no record |
| Store a tag as the write's result, and search the stored results for it | Chosen. The tag is a hash of the ring's address, the head and the range, plus what tells the write from the head's earlier ones |

| what tells it | outcome |
|---|---|
| The first 64 KiB of the data | The first version. A write whose buffer the guest had changed ran twice |
| Seven varying bits in the status byte | Each shard keeps the head's last result, which then matches one write in 127 |
| The request's index in the available ring | Chosen. It has 16 bits, and needs no store. Once later requests have overwritten that entry, the search accepts any index |

A write whose tag is found is a possible resend ([nbd-resends.md](nbd-resends.md)), whose precedent is the sequence in that result. So a false match can fail a
write that would overwrite another writer's, but never drops one. A later part of a request keeps the sequence of the first, since it replaces that result. Each command adds its end offset to the tag, so the destination learns how far the write has run in each shard, and executes the rest. If its gateway crashes during that, the next one has
a record, does not search, and can repeat a later shard's part. Each write carries 8 more bytes, and so does its stored result. An owner
of 0.5 ignores the tag and refuses the search, and the write then runs again.

## Cost

Eight alternating runs of each version, on a 32-core machine with a load average above 50. The table has the median and the range. The noise
exceeds the differences.

| load on one queue | before | after |
|---|---|---|
| 4 KiB writes at depth 32, per second | 13,100 (7,400 to 16,300) | 11,000 (7,300 to 21,500) |
| 4 KiB reads at depth 32, per second | 17,700 (8,300 to 30,300) | 18,600 (13,400 to 33,700) |
| 8 MiB writes, in MiB/s | 238 (195 to 317) | 234 (192 to 272) |
