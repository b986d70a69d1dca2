# QEMU's resend takes effect at most once

## Problem

After a lost connection, QEMU sends each unanswered write again, and the gateway executed it as a new one. With `qemu-io` and a killed gateway, one
block had A, B and A, with success for both writers.

## What a gateway can know

In `block/nbd.c` of 7.2 and of the current branch, the cookie is the first free one of 16 indexes, chosen anew for each transmission. The handshake of a
reconnection equals the first one. So these two histories give the gateway the same bytes:

1. The write of A takes effect, the connection is lost, another machine writes B, and QEMU resends A.
2. The same, but QEMU fails the write after `reconnect-delay`, and the guest then writes A again.

Success with B on the disk loses a write in the second. Success with A repeats one in the first. Only an error is right in both, so the design
confines errors to this case.

## Options

| option | outcome |
|---|---|
| Fail every write that equals an unanswered one | Each restart of a gateway would give guests I/O errors |
| Answer it with the stored result, as `fhv map` does | It loses the write of the second history |
| Derive the request id from the range and the data, without a file | Such ids have no order, so the owner would store an eviction record for each write, for a day |
| Send the recorded id, and then compare the range with the data | Chosen. The volume executes the id at most once. If the range then has the data, success is right in both histories |

A reply in the socket does not end a record: QEMU discards it if a send fails first. QEMU has at most 16 requests, so the last 16 answered
writes of a connection stay recorded. They end once the socket has no unread output, which is checked every 100 ms, or when the process overwrites them.
Without that last rule, one guest's A, B, restart, A would fail. The gateway also checks the socket when it ends a connection itself.

## Overlapping writes and changed buffers

A client can have two overlapping writes in progress, and a guest may change a buffer during its write. The disk then lacks the resend's data, which shows no other client.

| option | outcome |
|---|---|
| Fail that resend | The first version. A disk with one writer got `EIO` at a restart of the gateway |
| Answer it with success | It loses the write of the second history |
| Execute it as a new write | The second version. It overwrote another machine's later write |
| Delay a write until the overlapping one's reply is read | Writes to a hot block would run one at a time, each with a poll of the socket |
| Compare the disk with the hashes of the client's records | It fails for a chain of three partial overlaps, and another write can come between the comparison and the execution |
| Let the owner decide | Chosen |

The write names its **precedents**: the request ids of the client's earlier records with the same range. A stored result now has its sequence, so the owner knows whether and when
the latest of them ran. It executes the write, in the same step, if either fact shows that no other client's write would be lost:

- The shard has had no other writer since. Its key `last_writer` changes only when the writer does. This makes an error impossible for a sole writer.
- No stamp in the range, and no uncommitted mutation there, is above that sequence. This serves machines that write different blocks of one disk.

Otherwise the write succeeds only if the range has its data. So a shared disk can still give a needless `EIO`: for a write that its own client has overlapped in part, while another wrote elsewhere in the shard.
A resend that passes can replace its own client's concurrent write, in an order that the client has not defined.

Matching by the range alone would fail ordinary writes of a shared disk for hours. QEMU uses its first free cookie, and all its resends wait for one when it reconnects. So a request
can be such a resend only until the first reuse of a cookie, unless all 16 were taken, and then within 16,384 requests. A 17th cookie shows another client.

## TCP

The journal belongs to the client's address, which all its connections share.

| problem | answer |
|---|---|
| An acknowledgement does not show that a reply was read | A reused cookie does, and so does a FIN after the last acknowledgement: a close with unread input sends a reset. `--proxied` trusts no FIN |
| libnbd reuses no cookie and resends nothing, so its records would only fail the next client's writes | It has none if it has structured replies and no metadata context, which QEMU always selects |
| The gateway can miss the end of a connection, whose records then look like those of a running client | They count as precedents. Only if that would fail the write does the gateway send keepalives. An acknowledgement after the new handshake clears them, and a reset or 10 s of silence keeps them |
| A client that returns from another gateway finds its old records, whose ranges it has overwritten since | Its modifications name its address as their writer, at every gateway. With an id for each gateway, a rolling restart behind a balancer gave a sole writer `EIO` |
| A fixed number of slots, which 64 idle connections fill | The file grows |
| The clients of an address change | Records expire after 12 hours, and end when the disk no longer records the address as a writer |

## What remains

In each case, two histories give the cluster the same input, and the second is a valid write. `tests/known_bugs/test_nbd_limits.py` has the first two.

| case | a resend | a valid write |
|---|---|---|
| Another gateway | The client has lost its connection to gateway 1, which has not noticed or is down, and resends at gateway 2 | The client has read the reply, and after writing through gateway 3 writes again through gateway 2. A prototype that searched the volume's stored results gave this sole writer `EIO` |
| One address | X resends after Y has overwritten its write | One client with two connections writes A, B and A |
| A reboot of the gateway's machine | The records are lost | They would need a synchronous write to a local disk before each request, or the search of the first row |

## Plain export names

The equal handshakes also decide the two other expected failures of that file. After a gateway's restart:

- A TCP connection that opens and closes a disk can be the earlier client, or a second one at its address while the first is idle. Ending the record would let
  the first reach the next disk of that name.
- A process that opens a name can be resuming its read-only export of the deleted disk, or can have closed that without a connection. Serving it would give a
  running guest another disk's data. Watching the process's old socket in `/proc` needs the right to trace it, and QEMU closes that socket before a reconnection too.

Refusal is the only answer that is safe in both histories. `NAME/ID` supplies the missing fact.

## Cost

fio's random writes over a Unix socket, in three alternating runs of 2 s, on a 32-core machine with a load average of 23. The noise exceeds the differences.

| size, depth | writes per second before | after |
|---|---|---|
| 4 KiB, 1 | 1,464, 1,525, 2,048 | 1,781, 1,658, 1,786 |
| 4 KiB, 16 | 12,807, 14,596, 16,700 | 16,188, 18,401, 9,528 |
| 1 MiB, 4 | 584, 321, 822 | 722, 856, 656 |

Each writing process has a file of 56 KiB, and leaves about 32 stored results in the volume for a day.

The TCP journal and the precedents, with `qemu-img bench -w` in three alternating runs at a load average of 130. The CPU time is that of the gateway and the four nodes.

| size, depth | writes per second before | after | µs of CPU time per write before | after |
|---|---|---|---|---|
| 4 KiB, 1 | 701, 1,421, 1,143 | 908, 864, 1,212 | 389, 273, 361 | 393, 415, 329 |
| 4 KiB, 16 | 6,254, 6,137, 9,997 | 6,340, 7,152, 7,498 | 50, 66, 66 | 64, 71, 67 |
| 1 MiB, 4 | 297, 262, 570 | 288, 358, 405 | 1,724, 2,018, 1,736 | 1,791, 1,912, 1,795 |
