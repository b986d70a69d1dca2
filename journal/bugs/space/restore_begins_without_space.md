# A restore that did not fit left its disk refusing I/O

**Status:** fixed.

**Found by:** a model-run review of the documented limits. It was the main part of [K24](k24.md).

**Symptom:** A disk of 70 MiB on nodes of 128 MiB was trimmed and then restored. NBD handshakes failed from then on.

**Cause:** A restore overwrites the volume with copies of the snapshot's data, and did not check the space first.

**Fix:** Unless each node could hold its shards twice, the command measures what the restore writes and frees on each
shard. It fails with `no_space` before the first write if a node's sum exceeds its free bytes.

**Cost:** One more query, and on a nearly full node a scan of the changed part of the index. The new command
`MeasureRestore`.

**Test:** `BlockedRestore.RestoreThatDoesNotFitIsRefusedBeforeItsFirstWrite` and `test_killed_restore_on_a_full_node_*`.
