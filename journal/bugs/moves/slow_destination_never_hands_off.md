# A move to a node with slow flushes rolled back without end

**Status:** fixed.

**Found by:** model-run testing of moves, with flushes of 0.4 s. It also shows at 53698ab.

**Symptom:** The move or drain never ended, and each rollback stalled the client for 0.6 s.

**Cause:** A handoff rolls back once a client has waited 600 ms for the destination's sync. The move continued, and
nothing counted the rollbacks.

**Fix:** The limit doubles with each such rollback of a move, and the third one ends the move. The owner keeps the count
in memory.

**Cost:** A client can wait 1.2 s for the second handoff to such a node, and 2.4 s for the third. A drain then
[prefers another node](drain_repeats_slow_destination.md).

**Test:** `SlowDestination.*`.
