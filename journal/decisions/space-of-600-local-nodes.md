# The space of 600 local nodes

**Problem:** 600 nodes shared one tmpfs of 64 GiB, and each of 40,000 disks got 4 KiB every 4 s. One rack was drained while another was
paused. At 72d64e82, two of three runs gave `ENOSPC` on 1,449 and 1,911 disks. Three runs of 0.4.0 gave none.

**Cause:** The tmpfs is nearly full. Without `--capacity`, each node takes the file system's free space for its own. It therefore chooses
segments of 32 MiB, preallocates the next one early, and collects garbage late. Both releases use this much per node:

| files | MiB |
|---|---|
| Two log segments; the second is allocated after 8 MiB of log | 64 |
| One bulk segment, allocated by the first transfer and holding under 1 MiB | 32 |
| The reserve and the index | 5 |

That is 90% of the tmpfs. A node allocates a third log segment after 56 MiB of log, and the rest has room for a third of the nodes to do so.
A node also keeps 130 MiB of working space, so writes are refused before the file system is full.

**Measurements:** 60 nodes and 4,000 disks on 6,554 MiB, one run per cell, on a loaded machine. The tmpfs had 20 GiB while the nodes
were formatted, so that they chose the same segment size as the 600.

| pause | 0.4.0: peak MiB, disks with errors | 0.5.0 |
|---|---|---|
| 30 s | 5,929, 0 | 6,126, 0 |
| 85 s | 6,431, 0 | 6,409, 281 |
| 85 s, `cluster up --capacity 1G` | not run | 2,536, 0 |

The log of 0.5.0 grows about 15% faster under this sparse load: by 106 MiB per sample of about 5 s, against 93. So it needs the third
segment sooner. The source of that difference was not measured. The keepers' syncs are a candidate, since each is padded to 4 KiB.

**Wrong guesses:** A stale report of a mirror's free space, and the deferred bytes of 079b9bf5. Writes over whole sectors are never
deferred, and the run with `--capacity` had the same fault without errors. A first attempt formatted the nodes on 6,554 MiB. They chose
segments of 16 MiB, and used only 4,006 MiB in 0.4.0 and 4,047 MiB in 0.5.0.

**Decision:** On a tmpfs, a segment is allocated in advance only if its stream has created another within 5 s. A position also goes to
[four keepers instead of nine](failover-calls.md). With both, the peak of 120 nodes with 8,000 disks fell from 14,816 to 6,377 MiB;
the second alone gave 14,786. On a disk, allocation keeps a segment contiguous, so the same rule applies there only once
the node can use less than half of the file system, and fewer than 1,024 segments are free. A node with a disk of its own never meets that.
