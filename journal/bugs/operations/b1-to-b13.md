# The documents contradicted each other in 13 places

**Status:** fixed. The documents agree; the behaviour behind B2, B3, B4, B8 and B13 is unchanged.

**Found by:** model-run review of the promises.

**Symptom:** One page made a promise, and another described an exception to it.

**Cause:** Pages were written with their features, and the general statements were not revisited.

**Fix:** Each promise stays. Where an open bug breaks it, the page links to the README's known issues.

| id | promise | resolution |
|---|---|---|
| B1 | Killing a command that waits cancels nothing | Kept. A clone or an import does not only wait: its command drives it, as the pages now say |
| B2 | A lost orchestrator leaves nothing detached | Kept for that failure alone. If an offline move's destination dies too, the volume stays detached until an abort or the next orchestrator; both pages now say so |
| B3 | A request never takes effect twice | The 2 minutes of an NFS WRITE are [fixed](../nfs/k2_nfs_write_runs_twice.md). The 4,096 calls remain, and are now in the table of limits. [K3](../nfs/k3.md) is linked |
| B4 | A restore finishes by itself | A lost sector [no longer blocks it](../bad-sectors/lost_sector_blocks_restore_permanently.md). A full node does: [K24](../space/k24.md) is linked |
| B5 | Overwrites continue on a full node | Kept for writes that allocate nothing. The runbook now says that those over a snapshot's data, or on a new mirror, allocate |
| B6 | A node on a full file system deletes | Kept for volumes. Both pages now distinguish deletions within a volume, which need the reserve |
| B7 | Orchestrators have no state | Kept: nodes now store the drain of a dead node ([K25](../membership/k25.md)) |
| B8 | Gateways pass refusals on | [K18](../moves/k18.md) is linked |
| B9 | The number of HTTP connections | No server used 4,096. The limits are 256 for the API, 8,192 for S3 and 64 for metrics |
| B10 | `--owner` keeps the volume whole | A clone of a sharded disk has that owner for every shard, and the help now names that case |
| B11 | Connections between machines are encrypted | Kept between fhv's own processes. The page now says what S3, NBD and NFS clients get |
| B12 | Addresses that differ only in the port are one host | Kept for every address that another machine can reach. A loopback node is its own host, as docs/runbooks/install.md says |
| B13 | P3 | Kept for every read that reaches a gateway or a mount. The page refers to the kernel's caches, and links [K8](../fuse/k8.md) and [K10](../nfs/k10.md) as known issues |

**Cost:** None.

**Test:** `test_documentation.py` checks the links and the options. B2, B10 and B12 were run on a local cluster, and the others were
compared with the source, the tests and the journal.
