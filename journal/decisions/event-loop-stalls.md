# What blocked the event loop

## Problem

A node has one event loop, so a slow step of one volume delays every tenant and every handoff on it. One case was known:
a punch took 0.3 s per fragmented GiB. The others were found with a temporary patch that logged each coroutine resumption
over 3 ms with its function, and each log write over 5 ms, under `bench/io` and `store_benchmark`.

## Large punches

| option | verdict |
|---|---|
| Smaller pieces in the client | Rejected: 8 MiB pieces make a 5 TB trim 650,000 round trips, and file truncations and merges would stay slow |
| The owner zeroes a prefix and reports its length | Rejected: it is not atomic, so only block volumes could use it |
| Range tombstones in the index | Rejected: every reader would need them, and an older program would misread the index |
| Defer the rest in memory, and complete a range before any access to it | Chosen |

Completing on access keeps the order of changes to each byte, so no reader knows of deferral. A checkpoint waits for the
deferred punches, which leaves the format as it is. The punch's reply waits too, so a client cannot outrun the store.

`store_benchmark DIRECTORY fragment punch` on tmpfs, at a load average of 20 to 47: the longest write to another volume during
the punch of 262,144 extents was 14 to 17 ms in four runs, and 3.0 to 4.5 ms in five runs with the next fix.

A punch still finishes in one pass if a transfer or a scrub scans across objects of that copy meanwhile, or if the
uncommitted index changes reach 64 MiB. Tombstone removal and NBD block status walked the same extents, and got bounds.

## Seeks during a checkpoint

The remaining 7 to 25 ms always ended just before a checkpoint did. The first guess, a forced completion of the punch, was
wrong. RocksDB inserts a batch before it publishes it, and an iterator steps over every hidden entry up to its upper bound,
which was the end of the object. The hidden entries are exactly the frozen buffer's, so a cursor now seeks at most 128 of
them ahead. Writing the batch in small parts was rejected: a concurrent manual compaction could flush half a checkpoint.

## The descriptor table

Owner and mirror both stalled for 8 to 10 ms at the first read of garbage collection, which opens segment files. Linux
doubles a process's descriptor table on demand and, if it has several threads, waits for an RCU grace period. A test
program on a loaded machine took 28 to 34 ms for each doubling. A drain opens connections to dozens of peers, so it does the
same to its nodes and gateways. A server now grows its table to 8,192 entries before it listens. The effect on a drain was
not measured by itself.

The first version grew the table after `listen`, which delayed a gateway's metrics listener behind its NBD port, and failed
a test that relied on both.

## Disk traffic that delayed the log

These were found by reading the code, and their effect on a drain was not measured by itself either.

- A mirror synced its log for each commit notice, which acknowledges nothing. A volume with a few writes per second thus
  caused up to twice the durable writes there.
- Each dropped copy caused two checkpoints within two seconds. A busy store now takes one every 8 s to free space.

A profile of 30 draining nodes showed no further cost in the store. 26% of their CPU time was in soft interrupts, 15% in
`sendmsg`, 16% in `epoll_pwait2`, 9% in `recv` and 4% in disk submissions, partly overlapping: the cost is per message.

## Open

On an idle machine's disk, the p99 of writes during a punch was 3.99 to 4.01 ms in three runs, which is one scheduler tick.
A loop that always has work never yields, so the kernel thread that completes a write may wait on its CPU until the tick.
That explanation is untested; a `sched_yield` in such passes is the first thing to try.
