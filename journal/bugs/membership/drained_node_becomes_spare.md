# A failover gave a role to a node that was dead during its drain

**Status:** fixed.

**Found by:** model-run review of drains.

**Symptom:** The node returned while no orchestrator ran, and became the mirror of a volume whose witness could not hold a
copy. Erasing it would remove that copy.

**Cause:** `find_spare` read only the candidate's own intent.

**Fix:** It skips a candidate whose drain the local node stores, unless the candidate stores a later end.

**Failed attempts:** None.

**Cost:** None. A node that was down during that drain too [learns of it at its start](new_peer_makes_drained_node_a_mirror.md).

**Test:** `test_returned_nodes_are_no_spares_until_they_are_uncordoned` in tests/integration/test_dead_node_drain.py.
