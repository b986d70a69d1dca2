# Writes from a closed connection

## Problem

A client gives up on a write, closes its connection, and writes again elsewhere. In 0.2 the first write could still land
last: from a frozen NBD, NFS or S3 gateway, and from a running S3 gateway on a 6 Mbit/s link.
`tests/integration/test_closed_connections.py` has each case. No check in the gateway suffices, because the gateway can
freeze, or the request can wait in the network, after it.

## Design

A mutation carries a base: a position that the gateway knew before it saw the connection open. Any write that began after
the close lies beyond it. The owner keeps the last 8,192 written ranges, and refuses a mutation that overlaps another
connection's write beyond the base. The gateway then checks the socket again, and resends or drops the mutation.

| question | answer | rejected |
|---|---|---|
| What overlaps | Extents, object and part keys, names, inline content and extended attributes. `SETATTR` covers the whole file | Every key of the mutation: all puts share the bucket's totals, and all writes to a file share its inode |
| A delete of an absent object | Writes a tombstone, so that it has a range | Nothing: the abandoned put would then revive the object |
| A new generation | Its list is empty, and `start_sequence` is a base that every client has | Transferring the list, which a failover cannot do |
| A socket with unread input | NBD and NFS use the connection's last valid base. Only a refusal makes the gateway read ahead | Reading it empty before each write: a pipelining client's socket is seldom empty |
| A closed connection whose requests are still served | The owner advances the base while no other connection writes, so it survives a handoff | Dropping its writes, which lost all 600 before `NBD_CMD_DISC` |
| A TCP half-close | Counts as a close | Trusting the ACK of a probe: a TCP proxy passes a full close on as a half-close, and would acknowledge the probe |
| A gateway that wakes to a full receive window | Trusts no empty socket for 50 ms and two round trips | Waiting after every burst, which would delay each refused write of a busy connection |

## Progress

The plain rule lets one of N writers of a hot key pass per round trip, and lets a near gateway starve a far one. Three
additions prevent that; `recent_writes_test.cpp` has a case for each.

- A gateway numbers its writes. Those that it had sent before its check are no conflict.
- A resend carries the sequence of its first arrival. It had begun by then, so it does not conflict with later bases, and
  writers that were refused together pass together.
- From its third refusal, a mutation reserves its ranges for 2 ms, doubling up to 8 s. Other connections wait for it.

The first version had only the last two. With 32 connections of one gateway on one block, it refused each write twice, and
ran at a third of 0.2's rate (1,979 and 1,854 IOPS against 6,877 and 5,545).

The second addition was wrong in combination with the base that the owner advances: that base is no evidence of a check of
the socket, and it could pass the first arrival of a refused write. One simulated seed in about a thousand found it. A
refusal now stops the advance, as a write does.

## Cost

fio, 4 KiB random writes through one gateway over TCP, alternating with 0.2. The 32-core machine had a load of 35 to 50 from
other work, so the rates vary by a factor of two and cannot show a cost of a few percent. The refusals are a stable figure.

| connections, depth, range | refusals per write | IOPS of 0.2 (thousands) | now |
|---|---|---|---|
| 1, 1, 256 MiB | 0 | 1.1, 0.7, 0.6, 0.5 | 1.3, 0.8, 0.5, 0.6 |
| 1, 64, 256 MiB | 0 | 26, 15, 23, 21 | 24, 27, 14, 26 |
| 4, 32, 256 MiB | 0.001 | 31, 29, 28, 27 | 32, 35, 18, 34 |
| 4, 32, 4 MiB | 0.03 | 20, 39, 27 | 29, 26, 34 |
| 4, 32, 64 KiB | 0.4 | 30, 34, 33 | 28, 21, 33 |
| 32, 1, one block | 0.2 | 21, 9, 13 | 18, 13, 27 |

## A close that the network delays

Up to 0.4, a TCP socket without a FIN or unread input counted as open. That is [no proof](../bugs/nbd/k5_stale_writer.md): after a
partition of 0.5 s, TCP retransmits a closed socket's writes ahead of its FIN, and the socket is empty between two segments.

| option | result |
|---|---|
| A younger connection fences older ones | A prototype lost data in 4 of 5 trials, since the later write can come from the older connection |
| One writing connection per disk, stored by each shard | A prototype lost nothing, but failed 16 of 95 NBD tests, such as fio with four connections. It needs new replicated state, so it would not work with an owner of 0.4 |
| Only the handshake gives a base, and a refusal closes the connection | The same guarantee without new state, also behind a proxy. All five fio runs below with several connections failed. It is `--proxied` |
| TCP keepalives | A closed socket acknowledges them |
| Urgent data, as an unlimited supply of probes | Rejected unbuilt: a second urgent byte can put the first into the client's stream |
| **A base is valid once the peer has acknowledged a later byte** | Chosen. A closed socket answers new data with a reset. It changes only the gateway, so shards, moves and failovers need nothing |

Ordinary replies give that proof for free, one request late. After a refusal, the gateway needs new bytes at once, and NBD has no
message for that. It sends the start of the next reply, of which 6 bytes are known in advance, or 7 with simple replies.

| problem | answer |
|---|---|
| Linux delays the ACK of one byte by 40 ms, which had ruled this design out for 0.4 | Two segments of one byte. Linux acknowledges them when the client reads them. With four connections on one block, 0.9 probes per write left the p99 at 9 to 12 ms on a busy machine |
| 512 refused writes would each take bytes | One mutation holds the right to probe until it ends. The others use its probes and any reply, so they can wait for its shard's failover. The first version released that right at a handoff. Others then used up the bytes, which closed one connection in 300 moves; now none in 1,200 |
| A contended write can be refused any number of times | After one probe it asks for a reservation of 512 ms, so it needs two at most. The first version forgot that request in a new generation, and ran out of bytes in a test with three moves |
| The parts of a long trim would each need a probe | They run concurrently |

The same fio workloads, 2 s each, alternating between gateways of 0.4.0 and this design on nodes of 0.4.0, on a tmpfs. Other work
kept the machine's load at 60 to 240, so the rates cannot show a cost below about a third. One connection at depth 1 sends no probe
and makes no further system call.

| connections, depth, range | refusals per write: 0.4.0, now | probe bytes per write | IOPS of 0.4.0 (thousands) | now | `--proxied` |
|---|---|---|---|---|---|
| 1, 1, 256 MiB | 0, 0 | 0 | 5.6, 4.2, 7.0 | 3.6, 5.1, 4.1 | 5.0, 4.8, 2.5 |
| 1, 64, 256 MiB | 0, 0 | 0 | 16, 14, 18 | 19, 15, 14 | 18, 17, 19 |
| 4, 32, 256 MiB | 0.001, 0.001 | 0.002 | 17, 13, 18 | 17, 18, 18 | Fails |
| 4, 32, 4 MiB | 0.04, 0.06 | 0.03 | 19, 27, 26 | 21, 27, 20 | Fails |
| 4, 32, 64 KiB | 0.4, 0.9 | 0.06 | 23, 21, 20 | 14, 17, 13 | Fails |
| 4, 1, one block | 0.01, 0.9 | 1.8 | 5.3, 7.6, 7.3 | 2.1, 3.0, 2.0 | Fails |
| 32, 1, one block | 0.2, 1.4 | 2.7 | 12, 14, 12 | 2.1, 1.8, 2.3 | Fails |

## What remains

A gateway cannot tell a proxy from a client, so `--proxied` is the operator's statement. Without it, a close counts from when the
proxy passes it on. `test_late_write_behind_a_proxy_overwrites_nothing` in `tests/known_bugs/test_nbd_limits.py` shows the loss.

No default can fix it. Take a write that arrives after another connection's write of its range. Its client may be running and have sent it just now, or
may have closed long ago behind a proxy. The gateway receives the same bytes and acknowledgements in both cases, since NBD has no message that a
client must answer. It must therefore treat both alike: execute the write, which is the loss, or refuse it, which is `--proxied`. As a default, that would fail the
valid overlapping writes of every TCP client that does not reconnect, as it did in all five fio runs with several connections above.
