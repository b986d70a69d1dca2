# Checking the promises on real processes

## Problem

The simulation runs the protocol, but not the gateways, the kernel's TCP, the disk store or the command line. The promises
had to be checked from outside, with stock clients, on histories of some 100,000 requests.

## Choices

- **Distinct values instead of a search.** A general linearizability search is exponential. With distinct values, the zone
  test decides a register in O(n log n). Deletions would repeat the value "empty", so each key is deleted at most once.
  Appends and conditional puts need no search either, because the final state spells out their order. A test compares the
  zone test with an exhaustive search on 1,000 random histories.
- **Progress is required during a fault only if every volume was redundant before it.** Half of the faults do not wait for
  that, so that they hit recoveries in progress.

## What it found

| symptom | cause | fix |
|---|---|---|
| A volume stayed without I/O after its mirror was cut off | Its witness was retired but had restarted with its disk. It answered scans, so it counted as confirmed and was never replaced | Scans treat a retired id as silent |
| 65 MB were sent for a 32 MiB copy whose destination crashed at 90% | The cursor is a log record, and a node without tenant writes never synced its log | One sync per second |
| Seed 108: a bucket had no I/O for minutes while its owner could reach clients but no peer | The owner had sealed itself before any request was late. Clients got refusals, not silence, and never told the mirror | Clients also report an owner in recovery |
| Seed 105: one EIO for a retrying NBD client when the owner's disk failed | The owner gave its copy up, but answered `corrupt` first | It waits for the failover. The window is about 3 ms, and the dedicated test also passed before the fix |
| Three volumes written faster than an 8 Mbit/s link had not moved after 2 minutes | Each live stream could queue 8 MiB on one shared connection, so a converging stream stalled, broke and reseeded | The backlog limit halves on a reply slower than 250 ms. Switching to the 128 KiB limit only above 1 MiB of backlog was tried first, and the prepare still timed out |
| A drain attached a volume that had just been detached | Its move had been admitted before the detach | Automatic moves no longer attach |

False failovers in S2 were ended later ([failure-detection.md](failure-detection.md)). The first runs had 31 (loaded machine) and 65 (idle machine) at 2 Mbit/s, and 20 at
10 Mbit/s with four times the data. With a slower start of transfers it was 23. The logs show TCP timeouts between healthy
nodes. Each of the 10 rack nodes serves 80 moves and about a dozen full scans per 3 s through a queue of 16 frames; how
much each contributes was not measured.

## Can the checks fail?

| rule removed | result |
|---|---|
| Both fsyncs before the acknowledgement (R7) | The test of total power loss reports a lost write |
| Deduplication (R10) | One of the four small campaigns reports a conditional put that conflicted with itself |
| Read confirmation (R8) | The first version of the deposed-owner test **passed**: a mount's session renewal had told the old owner of its replacement. Without a mount it fails |
| Deduplication of NFS calls | A campaign of 12 kills, freezes, partitions and power losses fails: a rename ran twice |
| The client's memory of an unknown attempt (R10) | The small campaigns **pass**; only the simulation is expected to catch this |

The check of detachments at first skipped any that was followed by a move's handoff, or whose volume's history could not be
read. That hid a drain that attaches a volume, and detachments during a fault. It now waits for the history, and skips only a
handoff that a user's `fhv move` started.

## Wrong guesses

An ext4 "Structure needs cleaning" after a power loss looked like a kernel bug, and an EIO at start like a store bug. Both
came from the harness: `umount` succeeds while another mount namespace still holds the file system, so the image was
copied, formatted or remounted while in use. The harness now waits for the loop device to be released. The same mistake
left a retired node's disk unerased, which is how the first bug above was found.

## The second audit

The recorder sent one request of at most 64 KiB at a time, to volumes that moved in milliseconds. So it missed the paths for
large writes and batched confirmations, and faults seldom hit a transfer. `--heavy`, `--drain-rack` and `--link-rate` close
that gap. The first pass (`f821036` to `e78a61a`) found no violation within the fault budget: 15 campaigns on one machine,
and 666,949 requests on separate ones. All three bugs came from following the documents' sentences about two lost disks:

| symptom | cause | fix |
|---|---|---|
| Both copies were rolled back 12 s after the last write. The volume resumed, and 7 acknowledged writes read as zeros | The report to the witness was scheduled when a write arrived. Writes that waited for a bandwidth limit outlasted it | `6b458c1` |
| A stopped file tree stayed stopped when the current disk returned, and that node deleted the last good copy | The copy was ahead of the witness's last report, and so of the start sequence. Only the mount's session renewals had written that late; the unit test had an idle volume | `fb5690f` |
| After an unnoticed loss, a disk that returned two generations later became a complete mirror with other content | The copy was compared only with the latest start sequence | `bbc5822` |

The second pass (`3809647`) broke no promise, but one run of the test that erases a drained rack aborted `fhv drain`. A failover
had replaced a move's source, and the redirect planner asked for that node's role. The audit was repeated on the fix, `1228623`.

Each of these defects was put into the binary in turn, and run under `campaign --heavy --nodes 8 --volumes 6`:

| defect | result |
|---|---|
| Neither copy syncs before the acknowledgement | 217 violations after 3 total power losses |
| A recovery needs no majority | 902 violations after 12 partitions |
| No deduplication | **Passes** 9 faults; 2,121 violations after 48 |
| The S3 gateway ignores the result of a version check | 21 violations |
| A mount reuses the buffer of a large write | 1 violation, in a final read |
| A mirror in backfill serves addresses beyond its cursor | 17 violations |
| A detached volume serves | 3,115 violations of P5 |
| A verb's generation is not checked | The run timed out, but the checker **passed** the verb: a stale detach took effect and exited with 1. Any answer but a refusal now fails |

Wrong guess: a gateway that could not bind its port after SIGKILL looked like a listener that the kernel closes late. 60
immediate restarts showed none. That machine's ephemeral ports began at 16384, inside the harness's range.

## The third audit

The histories had no listing, lock, mapping or multipart upload, and no request from Linux's NFS client. Most of these
reduce to the existing checks. An update under a lock is recorded as a swap of the value that it read, so a second holder
forks the chain. A multipart upload is one write, whose failures before the completion count as refusals. Only listings
needed a new check, and since a listing is not a snapshot, it treats each name by itself.

A page fault holds Python's global lock until the tree answers, which would stop the thread that ends the fault. So a small
C program makes those calls. Being static, it also runs in the guest that has the NFS module.

| symptom | cause | fix |
|---|---|---|
| Seed 306: one `setxattr` failed with `EOPNOTSUPP` | The mount refused it with `EAGAIN`, which Linux's `__vfs_setxattr_noperm` replaces | `f7299b3`: it is refused with `EBUSY` |
| Seed 328: `msync` returned 0 for stores that were lost, 70 ms after its mount was killed | Without an fsync handler the kernel sends no request, and it drops a writeback on a dead connection without an error. One hit in a dozen campaigns, since crashes were aimed at lock holders; they now also aim at dirty pages | `ee73e22`: the mount answers fsync |
| Seed 502: a file tree stayed detached, with no move, until the run timed out | A failover had made the destination of an offline move the mirror. Only an abort attaches the volume. Restarts of the owner, or of both copies, were tried first and do not reproduce it | The record now says which move detached the volume, and every successor that ends that move attaches it. A timer covers a new owner that never hears from the destination. The simulation had missed it because its operator attached every volume at the end. The first version forgot that another move's abort must end the offline one too: 4 of 1,500 seeds. Reading then showed that an offline move which replaced an abandoned one kept that one's id, and was attached too early; 3,000 seeds did not reach it |
| Seed 321: a drain never ended, and an idle volume kept one copy | Its owner had returned with a disk that predated the volume. The drain planner took the volume from the repair planner, but did not inform that node. Every earlier campaign had clients on every volume, who report such an owner | `ea0080b`, and `--idle-volumes` |
| After both copies lost a write, the S3 gateway that had acknowledged it returned the old object | The new connection reached another thread, and each thread had its own observed position | `5b35b03`: the threads share it |

### Requests that outlasted a detachment

The second audit left 103 requests that began in a detachment and succeeded after it. Their histories were not kept, so
`campaign --seed 7` was repeated with the times of each connection and `attach` verb. In its 107 detachments, 27 such
requests came through gateways without `--retry-timeout`:

| count | cause |
|---|---|
| 24 | An NBD handshake, which waits up to 1 s for the volume. The request itself was sent afterwards; the longest wait was 0.74 s |
| 2 | Every node had lost power, and the gateway waited its 5 s for a failover |
| 1 | A put began 0.23 s before the `attach` verb, while a node was being rolled back and the load average was above 30. Not traced further |

The guess had been the NFS resend rule, which explained none. The real gap was that no check could tell a queued request from
one that raced with the attach. A bound on the wait would be a timing threshold. Instead the volume now stays detached until
each of those clients has its answer, which a queueing gateway never gives.

### Can the new checks fail?

Each defect was put into the binary and run under a campaign of 8 to 24 faults.

| defect | violations |
|---|---|
| An S3 continuation token skips keys | 73 |
| `If-None-Match` is ignored | 19 |
| A revoked key is accepted | 6 |
| An attachment's epoch is ignored | 476 |
| A creator does not check the name after its claim | 20 duplicate names |
| An unlinked file is freed while open | 3 |
| A mount carries on after it has lost its locks | 20 |
| A refused writeback is dropped | **0**; 2 after the pages stayed dirty for 100 ms instead of 20, and an `EIO` without a killed mount became a violation |
| NFS calls are not deduplicated | **0**; 585 after the client began to close 5% of its connections before the reply |
| Gateways retry for 600 s whatever their option | **0**; 12 after the check included a request that began before the `detach` verb returned |

Letting only a fenced session's writes through was not detected, but is harmless alone: the lookup before the write finds
the fence.

## The fourth audit

The fix for seed 502 changed offline moves, and the recorder had two gaps there:

- The defect had occurred once in 235 offline moves, so an audit of the same size would often pass without the fix. With
  `--offline-probability 1` on 4 nodes, `eee8fb0` left a volume detached within a minute.
- P5 was checked only after the `detach` verb. A binary whose offline moves record the detach but keep serving **passed**. The
  client cannot see when such a detach begins, so the check takes the interval from two scans of one detached generation. The
  same history then had 2,069 violations. It does not span generations, because a failover may drop a detach that had not
  reached the mirror. The simulation's oracle checks that a successor does not attach too early.

In the first pass (`5bcf6ec`), seed 607 left an idle volume with one copy, and its drain never ended. This was seed 321 again,
but the owner's old disk had a tombstone of the volume instead of no record. A tombstone contacts nobody either, and `ea0080b`
had tested only for a missing record. `fhv volume delete` failed in the same state. Both now use `is_member_uninformed`. It
ignores other outdated records: those catch up by themselves, and scans see them during ordinary handoffs.

## The audit of snapshots, clones and names

The campaign made no clones or imports, restored no tree, and had no run with six dead hosts. Each defect below was put into the
binary of `e66aa29` or `874fba8`, and run under 2 to 12 faults.

| defect | violations |
|---|---|
| A clone skips one copy in eight | 25 |
| One creation in four is activated unfilled | 22 |
| The shards cut 5 ms apart, with no hold and no check | 42 |
| A tree's restore rewrites no key | 3 |
| A name that only the index knows counts as free | 2 duplicate names |
| ListBuckets scans the reachable nodes | 2 |
| A disk serves during its restore or import | **0**; 3, 10 and 18 after a client read during each command, and the disk grew from 1 to 6 MiB |

The last row was a gap in the existing check: it read only after the command had exited, and a restore of 1 MiB was over by then,
even if the command had been killed.

Two runs at `c50b799` failed, both through the checks:

- `names --seed 305` listed a bucket for 42 s whose claim had frozen members, and was then cancelled. The guarantees allow that. The
  check now allows exactly that, and passes the saved history. It still rejects those of both defects of names.
- `campaign --seed 9416` cut an owner off from the clients just after an operator had detached its disk. The gateways reached it
  through another node, so it stayed the owner, but `fhv verb attach` is not relayed. The campaign awaited a write before it would end the partition.

One finding is open. The 10 s after which a killed incremental import is rolled back start again with each generation of the root, a change
of witness included. With a fault every few seconds, disks refused I/O for 68 and 83 s, and then had the right content.
