# Blocks that ext4 reserves for root absorbed a node's reserve

**Status:** fixed.

**Found by:** model-run testing of the store.

**Symptom:** On ext4 with default options, an unprivileged node did not start once a root process had filled the file
system. No data was lost.

**Cause:** Root also takes ext4's reserved 5%. What the node releases counts towards those, and is not available to it. A start
creates about seven index files and a log segment.

**Fix:** The node keeps empty files with allocated blocks. A start that finds no space builds each index file in memory, and renames
the smallest sufficient spare to it. The log takes one too. A rename needs no block.

**Rejected:**

- `AmbientCapabilities=CAP_SYS_RESOURCE` helps only the packaged unit, and lifts its resource limits.
- A reserve as large as root's share costs 5% of the disk for each node on it, and root can take it again once it is released.
- A start without a checkpoint would have to continue the old log, which changes recovery for every node.
- A refusal to format would refuse every developer's default file system.

**Cost:** 3.3 times the reserve's largest size, which is 13 MiB for a small store, if the process is not root and the file system withholds blocks.
Used spares return only with free space, so they last for about three starts. Until then the node votes and serves as a source, but takes no checkpoint.

**Test:** `test_unprivileged_node_starts_after_root_has_filled_its_file_system` in `tests/fault/test_node_resources.py`, with two starts.
