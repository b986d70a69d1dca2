# Any unreachable node blocked a restore that met a lost sector of recent data

**Status:** fixed.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** A disk had had 32 generations, both copies had lost a sector of a snapshot, and a node that never had a
role was down. The restore waited for that node.

**Cause:** With a full history, every node counted as a possible former copy.

**Fix:** Only a copy of the generation that wrote the sector, or of a later one, can hold it. If the history has all of
those, the restore waits only for the nodes that it lists. [Older sectors](unrelated_node_blocks_restore.md) remain.

**Cost:** None.

**Test:** `BlockedRestore.NodeThatWasNoCopySinceTheSectorWasWrittenIsNotAwaited`.
