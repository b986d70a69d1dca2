# Block status of a disk with 512 snapshots blocked the node

**Status:** fixed.

**Found by:** model-run stress testing.

**Symptom:** 64 block status requests made every volume of the node fail over, repeatedly.

**Cause:** The listing of a snapshot was bounded only for ranges above 40 MiB, and the executor asks for 16 MiB.

**Fix:** It is bounded above 1 MiB, and block status returns the examined prefix. The time slice of
fragmented_reads_block_node.md bounds the queue, and the steps of a read shrink with the number of layers.

**Cost:** More requests to map a fragmented snapshot.

**Test:** `RequestWork.BlockStatusOfAFragmentedSnapshotStopsEarlyAndReportsNoDataAsAHole` and
`RequestWork.QueueOfExpensiveRequestsTakesManyPassesOfTheEventLoop`.
