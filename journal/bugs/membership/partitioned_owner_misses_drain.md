# A failover gives a role to a node that was drained during a partition

**Status:** fixed.

**Found by:** a model-run review of the [fix for restarted nodes](new_peer_makes_drained_node_a_mirror.md).

**Symptom:** No orchestrator runs. Two nodes are cut off or frozen while one of them is drained. After both return, the failovers
of the other choose the drained node as a spare, so erasing it removes a copy. A move between the two that was running
also finishes after the drain has succeeded.

**Cause:** A node learns of a drain that it missed only at its start, or from an orchestrator, a drain or an uncordon.

**Fix:** The witness reports its stored drains with its promise, and the choice of a spare skips those nodes. Before a handoff,
the owner asks its mirror, and aborts a move to a drained node. A later version on the owner or the drained node overrides either
report. Nothing is stored, so an outdated report does not spread.

**Failed attempts:** None.

**Cost:** One round trip to the mirror per move, before the detach; its effect on a drain's duration was not measured. The member
that is asked must have received the drain, and the mirror must answer within 1 s.

**Test:** `FailoverSkipsItIfNeitherHasRestarted`, `PlannedFailoverIsRefusedIfItIsTheOnlySpare` and
`MoveEndsIfItsOwnerHasMissedTheDrain` in tests/unit/node/drained_destination_test.cpp.
