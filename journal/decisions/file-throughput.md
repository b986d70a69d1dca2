# File trees: where the time of a write goes

## Problem

The first figures came from a machine at a load average of 60 to 170. They showed an untar level with GlusterFS, and 1 MiB
writes at 27 to 56% of the roofline. On an idle 8-vCPU VM the same code untarred 251 entries/s against Gluster's 113, so
the first gap was the load. The second was real: 541 MiB/s with 8 writers, on a disk that took 3,655.

All figures below are from `bench/io` on that VM, with the two binaries alternating. Its host had other tenants, and the
disk's rate varied between 1,560 and 3,650 MiB/s from run to run.

## 1 MiB writes

No process was saturated: the mount, the owner and the mirror were each 40 to 55% busy. One writer took 4.3 ms per write
and eight took 14 ms, so the eight moved through the stages together. The mount copied all of them from the kernel before
its deferred flush sent the first.

| change | before, MiB/s | after |
|---|---|---|
| The mount yields after each large write | 591, 640, 521 | 731, 738, 678 |
| A batch of 256 KiB is not deferred, and the NFS gateway lets it leave before it reads the next; NFS | 553, 567, 606, 529 | 578, 670, 595, 630 |
| The same change, FUSE | 589, 580, 549, 593 | 580, 569, 619, 521 |
| The same change, S3 puts on 64 connections | 848, 848, 848 | 787, 816, 809 |

The second change stays because NFS is below its target and S3 is above it. Its gain did not show in a later comparison
with 0.1.0, in which the disk was slower (384, 378, 536 against 393, 388, 498).

The wrong guess was that the rest of the gap is the two kernel copies in the mount. fio on a new file got 1,176 and
1,230 MiB/s from the same disk: it is thinly provisioned, and the roofline had been measured on a prewritten file. A
growing store writes new blocks, so two copies could not exceed about 600 MiB/s there. `disk_write_1m_new_file` now reports
that rate. Running the nodes on tmpfs, to remove the disk, was slower still (471 MiB/s, p99 146 ms); the cause was not
isolated.

Splicing from /dev/fuse to the socket was not built. A refused write must be sent again, which needs its bytes, and TLS
needs them in user space.

### The benchmark's buffer

One writer took 5.3 ms per MiB on a disk that needs 1.1 to 1.5 ms. A trace of the block layer showed two durable writes for
each: 1,036 KiB and then 4 KiB. A FUSE request holds 256 pages, and fio's default buffer starts inside a page. The roofline's
fio uses `O_DIRECT` and so aligned buffers, and the stream jobs now do too. That is a change of the benchmark, not of the
product: with one binary, six alternating runs gave 1,045 (quartiles 928–1,091) MiB/s aligned and 815 (663–865) unaligned, for
8 writers. NFS reached 1,064 (934–1,073) in the same runs. The earlier runs also wrote only 256 MiB, in about half a second.

The mount cannot hide the split. Linux sends the second part only after the reply to the first, and cannot be told that
one follows. Forcing the event loops to poll changed nothing (1,050 and 837). In the trace of 8 writers the disk has
requests in progress nearly all the time, and each write adds a write of the inode and a flush.

## Several writers in one file

Linux holds the inode's lock during a direct write unless the server sets `FOPEN_PARALLEL_DIRECT_WRITES`, so a database had
one durable round trip in progress per file. With the flag, 16 threads of 4 KiB overwrites went from 1,121 and 1,226 per
second to 9,158 and 8,852 (the second pair of binaries also differed in the store). Each write is still one transaction,
and the kernel keeps the lock for appends and for writes that extend the file.

## Untar

`strace` on the mount shows, for each file: one lookup per path component, a create, one write per 10 KiB, three setattr
calls (times, owner, mode), a getxattr, a flush and a release. About six of them are durable round trips, and a change must
be durable when its system call returns, so none can be deferred or merged.

The `fchown` of an extraction by root names the owner that the file already has. It would change only the change time,
which a local file system also leaves alone within one timer tick. The mount now answers such a call with a confirmed read,
if the owner's clock says that the change time is less than 10 ms old. Entries per second went from 158, 178, 162 and 180
to 173, 179, 165 and 194: about 4%, where the count of round trips had suggested 9%.

Deciding that at the owner was rejected. A mutation that stores nothing leaves no record of its request id, so a delayed
duplicate could undo a later `chown`.

### NFS

Per file, libnfs sent 11 lookups, a COMMIT and five changes. Half of the lookups came from the job, which called `utimes` with a
path where tar calls `futimens`. It now sends that SETATTR by handle, which is again a change of the benchmark: 226
(217–229) entries per second became 241 (226–263).

The gateway now answers the redundant `fchown` with a read too: 172 (165–213) became 215 (124–250) in seven runs
on a VM that was losing CPU to its host, so the gain is not established by itself. The call took 510 µs, and a read takes
about 150. The call has no record then, so
the connection remembers it, and a call that may be a resend always mutates. Only the owner knows the export rules, so it
reports whether the caller may change the mode.

Polling for 1 or 2 ms instead of 0.5 gave 232 and 237 entries per second against 222, within quartiles of 164 to 262.
Answering COMMIT without the owner was not built: Linux sends none after stable writes.

## Stat

Three runs had shown stat 12 to 25% slower than in 0.1.0. Two clusters of each binary, alternating in 15 bursts of 0.25 s,
gave these medians per second:

| processes | 0.1.0 | e3471d8 | e3471d8's path without the short TCP retransmission timeouts |
|---|---|---|---|
| 1 | 5,102 and 5,233 | 4,980 and 4,932 | 4,807 |
| 16 | 22,085 and 22,508 | 21,625 and 19,968 | 19,571 |

So the loss is about 4% and 7%, and two clusters of one binary differ by up to 8%. The timeouts were the suspect, and are
not the cause. The profiles have the same shape, and no single cause was found; the read path has gained several small
steps, for fair shares, handoffs and previous attributes.

Removing a round trip ([file-coherence.md](file-coherence.md)) made 16 processes slower, although it cut the CPU per stat
from 128 to 82 µs. Waking a caller takes the mount 10 µs on this VM, 40% of its time. The callers fell into step: the owner
was idle while the mount woke all 16, and the mount while the owner answered. Nine alternating runs of 0.3 s:

| variant | stats per second (quartiles) |
|---|---|
| two round trips | 19,075 (18,268–20,763) |
| one round trip, 32 messages per pass | 16,564 (14,903–18,139) |
| 4 per pass | 22,268 (19,716–23,959) |
| 8 per pass (chosen) | 22,699 (20,998–23,155) |
| 32 per pass, and a worker thread writes batches of replies | 23,803 (22,549–28,160) |
| 8 per pass and the worker | 24,965 (22,796–25,920) |

The worker's 10% did not pay for a second path for replies. With 8 per pass, 16 creating processes went from 3,835 to 4,193
files per second, and 16 threads in one file from 15,817 to 15,482 writes.

## All of it together

On a 32-vCPU VM, alternating, with the same benchmark code for both. The third run of the new code passed the limit of 175 s
that I had set, having used as much CPU time as a whole run while its vCPUs waited 34 s for the host, and printed nothing.

| per second | e3471d8 | 9a2bd74 |
|---|---|---|
| `fhv mount` stat, 1 process | 4,281, 4,358, 4,225 | 5,575, 6,576 |
| the same, 16 | 17,653, 22,080, 20,118 | 23,170, 26,356 |
| `fhv mount` untar | 224, 360, 304 | 352, 311 |
| `fhv mount` 1 MiB write, 8 files | 460, 984, 987 | 800, 696 |
| NFS stat, 1 process | 3,577, 3,390, 3,660 | 3,005, 3,215 |
| NFS create, 1 process | 117, 512, 710 | 130, 630 |
| NFS untar | 258, 238, 242 | 319, 274 |
| NFS 1 MiB write, 8 files | 861, 757, 591 | 766, 653 |
| S3 cached get | 135,609, 139,978, 117,127 | 66,540, 131,729 |
| S3 4 KiB put | 28,463, 30,283, 27,991 | 32,296, 34,305 |
| S3 1 MiB put | 1,591, 1,184, 964 | 1,395, 1,219 |

The mount's 1 MiB writes looked slower. Five alternating runs on an 8-vCPU VM did not confirm it: 464 (317–525) MiB/s for
e3471d8 and 453 (285–575) for 61ab9d6, on a disk that took 1,053 and 1,070. NFS got 437 (325–548) and 457 (352–565).

Three alternating runs on an idle 8-vCPU VM that lost no CPU to its host, as the median (minimum–maximum):

| per second | e3471d8 | 61ab9d6 |
|---|---|---|
| `fhv mount` stat, 1 process | 4,668 (4,479–6,464) | 7,765 (6,222–7,949) |
| the same, 16 | 21,765 (19,376–23,560) | 22,871 (21,631–24,684) |
| `fhv mount` untar | 322 (307–327) | 326 (298–395) |
| NFS stat, 1 process | 4,152 (3,779–4,521) | 4,345 (4,045–4,416) |
| NFS create, 1 process | 593 (532–677) | 607 (583–657) |
| NFS untar | 288 (258–328) | 348 (315–381) |
| S3 cached get | 88,094 (86,870–92,710) | 80,560 (80,468–85,277) |
| S3 4 KiB put | 24,062 (23,039–25,782) | 24,210 (23,514–24,833) |
| S3 1 MiB put | 1,366 (1,195–1,392) | 1,349 (1,283–1,448) |

The NFS stat's loss did not repeat. Cached gets are 9% slower, and the cause was not traced. The S3 gateway's get path was
not changed for speed; the polling policy and the position that each request now carries are the first things to test.
