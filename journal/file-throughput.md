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

## Stat

No change aimed at it, and it is slower than in 0.1.0: by 12% for one process and 25% for 16 on a 32-vCPU VM, and by about
5% and not measurably on the 8-vCPU VM. The mount, the owner and the mirror make the same system calls as before. The cause
was not isolated.
