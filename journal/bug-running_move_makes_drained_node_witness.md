# A running move makes a drained node the witness

**Status:** open.

**Found by:** model-run testing of the fix for [missed drains](bug-partitioned_owner_misses_drain.md).

**Symptom:** No orchestrator runs, and a move plans a new witness. That node and the owner are both paused while the node is drained,
which exits 0. After they resume, the move makes it the witness. Erasing it leaves the volume two members, and loses no data.

**Cause:** `MoveSource::run_handoff` asks the mirror only about a drain of the destination. `resolve_witness` reads the intents of the
owner and of the new witness, which both missed the drain.

**Fix:** None. The handoff could check the new witness against the same reply.

**Failed attempts:** None was made.

**Cost:** None.

**Test:** tests/known_bugs/scripts/running_move_makes_drained_node_witness.py, an expected failure.
