# A failover on a newer disk made a drained node a mirror

**Status:** fixed.

**Found by:** model-run testing of drains.

**Symptom:** No orchestrator ran. A dead node was drained, and another node's disk was replaced. The first node returned, and the
failovers of the second chose it as a spare.

**Cause:** A node received the stored drains only from an orchestrator, a drain or an uncordon.

**Fix:** A starting node copies them from the peers that it asks for the bans, its own drain included. An owner skips a node if either
of them stores its drain.

**Failed attempts:** None.

**Cost:** One durable write at a start that finds such a drain. For two nodes that miss the drain and do not restart, see
partitioned_owner_misses_drain.md.

**Test:** The two `FailoverSkipsIt` tests in tests/unit/node/drained_destination_test.cpp.
