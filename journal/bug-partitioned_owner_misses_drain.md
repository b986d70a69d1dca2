# A failover gives a role to a node that was drained during a partition

**Status:** open.

**Found by:** a model-run review of the [fix for restarted nodes](bug-new_peer_makes_drained_node_a_mirror.md).

**Symptom:** No orchestrator runs. Two nodes are cut off or frozen while one of them is drained. After both return, the failovers
of the other choose the drained node as a spare, so erasing it removes a copy.

**Cause:** A node learns of a drain that it missed only at its start, or from an orchestrator, a drain or an uncordon.

**Fix:** None was attempted. The witness, which every such failover asks, could report the drains that it stores.

**Cost:** None.

**Test:** `partitioned_owner_misses_drain.py` in `tests/known_bugs`.
