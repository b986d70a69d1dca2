# Addresses and throttled links of a local cluster

## Problem

Tests start many clusters at once, and kill and restart their nodes. Benchmarks need 100 to 250 nodes whose links the
kernel caps in both directions, with no change to machine-wide settings.

## Ports

Binding port 0 and passing the port to the node leaves a window in which another cluster, or an outgoing connection,
takes it. The window reopens whenever a node is stopped, which fault tests do on purpose. A machine-wide lock would
close only the first window. So each cluster draws its own address in 127.0.0.0/8 (1 in 16 million) and uses ports below
the ephemeral range. Only this option was built.

## Router, not bridge

The plan was one bridge with a veth pair per node. It was dropped on paper, not measured:

- Every node would hold a neighbour entry per peer, 62,250 for 250 nodes. The kernel's limit (`gc_thresh3`, by default
  1,024) spans all namespaces, and raising it is a machine-wide change. Static entries are exempt, but need N² commands.
- A bridge has at most 1,023 ports, and with `br_netfilter` the host's firewall rules apply to it.

With a router namespace, each link is point-to-point and needs two static entries. Forwarding is a setting of that
namespace alone. Adding the subnet's route in the host's namespace fails if the route exists, which serves as the lock
between clusters that start together.

`ip -n` and `ip netns exec` copy the mount table, which holds a mount per namespace, for each call. The programs are
started after `setns` instead, 16 at a time, and the router's side is one batch.

## Queue

`tbf` with 2 ms of burst and 25 ms of FIFO. It splits an offloaded packet that exceeds the burst into frames, so the
devices' `gso_max_size` is 1 ms of the rate. It still charges every frame's headers.

## Measurements

32 shared cores, Linux 7.3, with a node that only answered status requests. One TCP flow between two nodes, for 3 s:

| link rate | goodput | 1448/1514 of the rate |
|---|---|---|
| 10 Mbit/s | 9.57 | 9.56 |
| 100 Mbit/s | 95.59 | 95.64 |
| 1,000 Mbit/s | 955.7 | 956.4 |

`cluster up` took 1.8 s for 250 throttled nodes and 1.3 s for 1,000 unthrottled ones; `cluster down` took 0.4 s for
either. With real nodes, at a load average of 70 to 98 from other work, `cluster up` took 6.4 s for 1,000 nodes (4.0 GiB of
disk in all) and 4.9 s for 250 throttled ones, one run each.

## Process identity

A pid file holds the pid, the start time and the boot id. Zombies count as stopped, because a container's init may never
reap them. A killed process is reported as stopped at once (SIGKILL pending, or `PF_EXITING`), but `cluster start` waits
for its last thread, which still holds the data directory's lock.
