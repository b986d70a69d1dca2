# A kernel block device that survives its gateway

## Problem

With `nbd-client -persist` and `fhv gateway nbd`, a restart of the gateway aborted ext4's journal on Linux 6.1, and the device still
failed 15 s later. Kubernetes and containers need a host device.

## Options

| option | why not |
|---|---|
| ublk | Debian 12's kernel does not include it |
| A reconnecting client of a separate gateway | The gateway identifies a local writer by its process. The real writer is the kernel, which outlives that client: its successor would escape a fence, and leave a writer record behind. It also needs a socket path, and an NBD client library |
| A server for each device, on a socket pair, configured over netlink | Chosen. It shares `select_export` and the transmission phase with the gateway, and sends no handshake |

The kernel keeps a string for each device, `NBD_ATTR_BACKEND_IDENTIFIER`. It holds the export name with its id and a random client id,
so a restarted server has the same writer record and the same fences. No file can disagree with the device. It also holds the epoch of
the first opening. Without that, a reconnection counted as a new client, and a fenced device wrote its stale page cache once its holder
had the disk again. Keeping the epoch in the server's memory would not have covered its restart.

## Timeouts

The driver (`drivers/block/nbd.c`, 6.1) resends a request of a dead socket only when that request's timer expires.

| setting | effect |
|---|---|
| `NBD_ATTR_TIMEOUT` of a few seconds | Resends soon, but also ends a healthy connection whose request is slow. A deep queue under a rate limit would reconnect forever |
| No timeout | Never ends a connection. It resends after 30 s, and only if the socket has been replaced |
| No timeout, and `queue/io_timeout` of 3 s | Chosen. It resends within 3 s. The cost is a kernel log line per waiting request every 3 s |

## Failing a request

This was the design up to 0.5. [kernel-device-resends.md](kernel-device-resends.md) replaces it.

Answering a timed-out write with `EIO` on the same connection was rejected unbuilt. Its outcome is unknown, and only a closed connection
keeps it from landing over a later write (R11). So a refusal closes the socket, as at the gateway. The kernel would then hold the
unanswered requests forever, so the server at once gives it a socket that is already closed. That counts as a replacement: the requests
are requeued, wait `NBD_ATTR_DEAD_CONN_TIMEOUT` for a live socket, and then fail.

A disk that has grown is reopened in the same way, because a `DiskClient` keeps the shards and the attachment of its opening.
At first the server closed the socket at once. The fault campaign then saw the kernel's resend of a write replace another client's later write, and
the checker briefly excused that as it does after a crash. Now the server starts no further request, answers those in progress, and waits until the
kernel has read the replies. So the kernel resends only requests that never ran (`test_growth_lets_no_write_run_twice`).
