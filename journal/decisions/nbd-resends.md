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

A process can have two overlapping writes in progress. After both have run, the disk lacks data of one, which shows no other client.

| option | outcome |
|---|---|
| Fail that resend | The first version. A disk with one writer got `EIO` at a restart of the gateway |
| Answer it with success | It loses the write of the second history |
| Delay a write until the overlapping one's reply is read | Writes to a hot block would run one at a time, each with a poll of the socket |
| Compare the disk with the other write's hash | That needs every overlapping record to stay, and fails for a chain of three |
| Mark both records, and execute a marked resend as a new write if the comparison fails | Chosen. It can overwrite another machine's later write, as every resend did in 0.5 (`test_resend_of_an_overlapped_write_overwrites_nothing`) |

## What remains

A TCP client has no identity but its address, and a TCP gateway has no directory. An acknowledgement does not show that a reply was read, and libnbd closes
without `NBD_CMD_DISC`. So the records of an ended client would fail equal writes of the next one from that address. A reconnection can also reach another
gateway. A journal for each address would be safe at the price of those errors, and was not built. `test_resend_over_tcp_overwrites_nothing` in `tests/known_bugs/test_nbd_limits.py` is the expected failure.

A guest may change a buffer during its write, and that resend has another hash. Matching by the range alone would fail it on a disk with one writer.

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
