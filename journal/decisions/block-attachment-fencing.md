# Fencing the writers of a block volume

## Problem

The generation fences nodes, not clients. Failure F05 has two forms that never change the generation:

1. A gateway is killed or frozen with write x=1 in flight. QEMU reconnects, resends x=1, then writes x=2. The first
   x=1 arrives afterwards. The client library's epoch does not help, because a new gateway process has a new client id.
2. A hypervisor hangs, its VM is started elsewhere, and the first hypervisor resumes.

Form 1 must be safe with no configuration. At the same time two gateways must be able to write one volume (live
migration), NBD multi-conn must work, and `nbdinfo` must not disturb a running VM.

## Options

These were compared by reasoning; only the last was built.

| option | why not |
|---|---|
| The newest connection is the only writer | Breaks multi-conn and live migration, and hands ownership over silently. |
| One epoch per gateway name, defaulting to host name and listen address | A restart fences its predecessor, but a client that reconnects through another gateway does not. It identifies a client by address, and the volume accumulates one key per gateway. |
| Leases | They need clocks, which freeze with the machine. |
| One epoch per volume, raised by every new writer, which a live writer may adopt | Chosen. |

The observation behind the choice: what distinguishes a stale write from a concurrent one is only whether its sender is
still waiting for the answer. So every write with an old epoch is rejected, and the sender decides. A dead gateway cannot
resend. A gateway that wakes from a freeze asks the kernel (`POLLRDHUP`) whether its client has closed the connection
before it resends. No identity is needed, and the state is one key.

Cost: one extra durable mutation before a connection's first write, one rejected attempt on each other open connection,
and one key lookup per write.

Form 2 cannot be told from live migration without a statement of intent, so it needs `--exclusive HOLDER`. A takeover
flag on the gateway was rejected: a service manager would restart the old gateway with the same flag and take the volume
back. Takeover is a separate command on one volume.

## Details that a first draft got wrong

- A rejection was first meant to be the error `fenced`. After an attempt with an unknown outcome, R10 turns any error
  into `unknown`, so a connection could have been closed because another one had attached during a failover. As a result
  instead of an error it is deduplicated, stays definite, and carries the new epoch.
- Comparing holder names alone readmits an old connection after h1, h2, h1. `holder_epoch` records the last change.

## What the epoch did not cover

The epoch is raised only by a connection's first write, so form 1 remained between two connections that had both written.
[closed-connections.md](closed-connections.md) replaced that use of it, and the `POLLRDHUP` check with it. The epoch still
tells each writer of a change of holders, and rejects what a gateway of 0.2 leaves behind.

## Fencing that survives a reconnect

NBD has no client identity, and QEMU reconnects by itself, so fencing a connection fences nothing for long.

| case | 0.2 | now |
|---|---|---|
| A fenced holder reconnects after `release` | It claims the volume again | Its name is listed as fenced until `take` or `share` |
| A fenced shared writer reconnects after `release` | It writes | Its process (`SO_PEERCRED`, start time, boot id) is listed. TCP has no such identity |
| A fenced QEMU reconnects | The export is read-only, so QEMU drops it and retries without end | The export is writable, and writes get `EPERM` |
| `nbdinfo` through an exclusive gateway | It claims the volume | Only a write claims |
| Live migration | Impossible with holders | `share` admits a second holder, and `take` keeps the survivor's connections |

Rejected: marking the export read-only for gateways that never held the volume, so that a VM on the wrong host fails to
start. A QEMU that opened the disk before another host claimed it would again loop. Rejected too: fencing every process that
started before the takeover, which needs two machines' clocks and would block a later hot-plug.

With a claim at the first write, the claimant's other connections predate the change of holder. `admission_epoch`
therefore records from when the holder's connections count, apart from `holder_epoch`.
