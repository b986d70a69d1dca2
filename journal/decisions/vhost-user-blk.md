# vhost-user-blk in the gateway

## Problem

A guest's request crosses QEMU's NBD thread and a socket before it reaches the gateway. Talking NBD directly to the gateway, as a proxy
for skipping both, gave 1.5 times the requests per second.

## Decisions

| question | chosen | rejected |
|---|---|---|
| A library | The protocol is written here: 22 messages and a split ring | Debian ships neither libvhost-user nor libblkio. QEMU's library also validates a descriptor in place, and runs its own loop |
| Requests in progress at a crash | A record in the front end's inflight memory: one flag per head descriptor, and the last completion | Completing in order needs no record, but one stalled shard would stop every other request of its queue |
| Where a queue resumes | The used index plus the count of flags | The front end's base, which after a crash is the used index alone |
| A migration after a crash. QEMU 7.2 allows it, and does not copy the inflight memory | A placeholder for each request in progress in the used ring, beyond its index. The first version had none: after a completion out of order, the destination lost one request and executed another twice | Reordering the available ring, which only the driver may write. Placeholders alone, since a completion overwrites one before it publishes the index |
| A write that fails with an unknown outcome | Later writes use a new connection id, on the same socket, so the owner refuses the failed one if it arrives late (R11) | Closing the socket, as NBD does. QEMU would reconnect and resend, so no refusal would ever reach the guest (P5) |
| Growth | The same reopening, and then a configuration interrupt. The new client inherits the old one's epoch, since a growth otherwise readmitted a fenced guest whose holder had the disk again | Widening the open `DiskClient`, whose attachment a takeover before the growth may have fenced |
| Many disks in one process | A directory of `.export` files, since the protocol has no export name | Repeated options need a restart for each new VM. A control socket loses its list in a restart |

## The inflight record was replaced

The first three rows describe the first design. Its placeholders were wrong between the stores of a completion: the exchange of two
placeholders dropped one head, and the final entry could not be told from one of the ring's previous round. Only the record covered
that, and a migration does not copy it. A test that single-steps the gateway and resumes from a copy of the rings after every instruction
reproduced the lost request.

| gap | chosen | rejected |
|---|---|---|
| The exchange | The other placeholder holds both heads meanwhile, since an id has 16 spare bits | A spare entry: in a full queue the guest may not have read it yet |
| The final entry before its publication | The event index, stored first, shows that the entry has been taken. The ring has that field with or without the feature | The flags beside the used index, which a device may not set with event indexes. Publishing the index first, which shows the guest a wrong length |

The placeholders then suffice, so the record and its two messages were deleted.

The device's limit of 512 requests went to whichever queue waited first, and that queue always waited first again. Each queue now gets
its equal share beyond the limit. A limit per queue alone was rejected: 256 queues could hold 4 GiB of descriptors.

## A crash between a store and its mark in the dirty log

The mark must follow the store, so a gateway can crash with one store unlogged. This was first taken for a gap of the protocol. The
single-stepping test now makes a migration pass after every instruction, and compares the two memories.

| the unlogged store is | what repairs it |
|---|---|
| A reply's data or status | The request is not complete, so the next gateway, on either host, executes it again |
| In the used ring, and a gateway reconnects on the source | It marks the whole ring before its first request. Without that, the destination kept an old used index, and the test failed |
| In the used ring, and the migration ends first | QEMU, which unmaps the ring as written when it stops a queue, and so marks it (`vhost_virtqueue_stop` in 7.2, `vhost_vrings_unmap` in 11.2). The specification does not promise that |

So QEMU could not lose that store. Marking before the store as well was rejected: a pass can clear the mark in between, and it doubles the
atomic operations.

Reading `vhost_dev_start` showed a loss that QEMU could have. It frees the log when it stops the device, as for a pause or a reset of the guest
during a migration, and sends a new log only after it has started the queues. The gateway served their requests at once, and marked the
freed log: `test_migration_learns_every_changed_page` found no page of a completed read in the new one. The gateway now drops the log when
its last queue stops, and so waits for the next. Copying the old log's bits into the new one was rejected, since a crash in between loses them.

## Measurements

`bench/vhost --directory /dev/shm`, on a 32-vCPU VM with a load average of about 45, in requests per second at depth 32. KVM was not
available, and an emulated guest is slower than either path, so a test program drives the virtqueue.

| requests taken before the loop yields | reads | writes |
|---|---|---|
| 128, chosen | 34,824 to 48,571 | 19,323 to 22,135 |
| 16 | 39,292 to 45,665 | 18,814 to 23,789 |
| 8 | 34,267 to 44,982 | 17,605 to 24,643 |

The guess was that smaller batches would let the gateway, the owner and the mirror work at the same time. Six runs each show no difference.
In a profile of the writes, the gateway's thread polled most of the time, and its largest vhost function took 0.9%. What remains is the
round trip through both copies, which the two paths share.
