# Testing the disk store's crash behaviour

**Problem.** The simulation uses an in-memory store. The disk store had one power-loss test, which shuts down a
loop-mounted file system. That drops the page cache, but it keeps every direct write, tears nothing, never strikes during
recovery, and injects no error at a chosen request.

| option | verdict |
|---|---|
| A file interface inside the store, replaced in tests | Misses RocksDB and io_uring, where both earlier bugs were |
| A block device that drops unflushed writes | Not tried. ext4 orders more than POSIX promises, so a missing directory sync would pass |
| An in-memory FUSE file system | Chosen: it sees every request by file name, whatever issues it |

The store runs in another process, because it exits after `EIO`, and a process that exits while it serves its own FUSE
requests can deadlock.

## What it detects

Each line removes one safeguard. The counts are failing seeds of the first five, and failing file systems of the older test.

| removed | crash test | older test |
|---|---|---|
| The durable flag of segment writes | 5 | 2 |
| The sync of the segment directory | 5 | 0 |
| The sync of relocated data | 2 | 0 |
| A new manifest for each change | 0; two seeds that seemed to detect it had met the hang below | 0 |
| Freeing segments only after the checkpoint | 1 | 1 |
| Completing writes in stream order | 1 | 0 |
| The sync of the log before a checkpoint | 0; with one stalled request per round 1, and 3 of 20 | 0 |
| The sync of a segment before its replay | 0: every segment write is already durable, unless it failed | 0 |

The four that random seeds detect rarely or never now have scripted crashes, which choose what the power loss keeps. All
eight are mutations (`P1-*`), and each is caught.

| removed | why seeds missed it | script |
|---|---|---|
| A new manifest for each change | An append of one short record rarely spans two sectors | Long keys; a kill at the manifest's sync; only the first sector survives |
| The sync of a segment before its replay | It needs an interrupted write, a restart that recovers it, and a power loss, with no fault in between | Exactly that, six times |
| The sync of the log before a checkpoint | The write must stall for a whole checkpoint and then be lost | One write stalls for 300 ms and fails |
| Freeing segments only after the checkpoint | The window is one commit of the index | Slow table syncs, and a kill at the first one after a segment is freed |

## A fault test that failed now and then

`test_damaged_log_is_not_taken_for_a_torn_tail` had two causes, and 30 runs on a loaded machine showed each once. The node
deleted a segment between the test's listing and its read, which `478f1b1` tolerates. And the test kills the node while it
repairs: a repair's bytes reach a segment before its log record, so the test found them there, took the repair for
finished, and compared the copies too early. It now also waits until a comparison meets no checksum failure. The scrub
syncs each repair, since a restart forgets the report of the damage.

## What it found

One `ENOSPC` stopped the store for good in 4 of about 60 seeds. `Resume` waited for a flush that no thread was running.
RocksDB 7.8 does not roll back an atomic flush that has written its tables and then sees a background error
(facebook/rocksdb pull request 11872). The error came from a compaction, which is the usual case on a full disk, since a
compaction needs more space than a flush.

| option | verdict |
|---|---|
| Commit by ingesting table files, with no memtable | Not built: ingested files lose the mark that compacts deletions early |
| A file system wrapper that waits for space | Not built: a waiting compaction keeps the space that the log needs |
| Exit after any `ENOSPC` of the index | The node might not start again, and could not be drained |
| Keep a compaction's `ENOSPC` from becoming a background error; exit if a flush is abandoned anyway | Chosen. 150 seeds pass |

The first two regression tests for it passed without the fix: the table that they failed was a flush's, because the
first compaction moved its input without rewriting it.
