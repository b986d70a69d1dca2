# A hot volume's excess requests wait at its owner

## Problem

A depth-1 writer got 2,300 writes/s alone, and 286 to 413 beside a depth-256 volume with the same owner and mirror. The
256 requests are ahead of it in four queues: the owner's event loop, the connection to the mirror, and both logs.

## Options

Only the last was built.

| option | problem |
|---|---|
| Deficit round robin in each queue | Four schedulers, and the log cannot reorder: its order is what recovery and votes rely on |
| A fixed queue depth for every volume | It slows a volume that is alone, and any volume whose mirror is far away |
| Shrink the depth when a neighbour's latency rises | A control loop that cannot tell a neighbour's load from a slow disk |
| A window that applies only while a neighbour is active | Chosen |

A neighbour is any other volume that used the owner's or the mirror's node in the last 100 ms. The window is 32 requests or
1.5 MiB, and grows by one request per 32 µs of the volume's shortest commit time beyond 1 ms. It thus allows about 31,000
requests or 1.4 GiB per second at any distance, and two hot volumes get equal shares whatever their queue depths.

## Result

`bench/io nbd_write_4k_depth_1_beside_hot_volume --duration 1s`, three alternating runs on an idle 32-vCPU VM:

| | neighbour's writes/s | its p99 in ms |
|---|---|---|
| before | 399, 286, 413 | 6.2, 7.2, 7.4 |
| with the window | 761, 1,034, 800 | 3.2, 2.2, 2.7 |

The neighbour now has the latency of a depth-32 volume, and the hot volume the rate of one. A smaller window would help the
neighbour more, but would also throttle the four depth-32 volumes of the throughput job, which are each other's neighbours.

In three later runs the hot volume had 32,367 to 36,327 writes/s with the window, and 60,235 to 72,675 without.
