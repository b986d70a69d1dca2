# An offline move stays detached if the owner cannot connect to its destination

**Status:** open.

**Found by:** model-run testing of drains.

**Promise:** P4 (every interrupted move resolves), OWN-8.

**Trigger:** The owner's packets to the destination's port are dropped, before or during `fhv move --offline`. The destination still
reaches the owner.

**Effect:** The volume stays detached and refuses I/O (observed for 190 s), also with an orchestrator. The command prints `queued`
without a cause, and the owner logs nothing.

**Cause (from reading):** `MoveSource::run_move_watch` (src/node/move_source.cpp) counts only checks without a subscription. The
destination keeps subscribing, so the abort of 2ced21a never runs, although the owner's seed stream cannot connect.

**Frequency:** 4 of 4 at 98ef367: two plain runs, one with `--orchestrator`, one with the partition during the copy.
**Control** (both directions are dropped): aborted, and readable after 96 s.

**Test:** tests/known_bugs/scripts/one_way_partition_blocks_offline_move.py, an expected failure.
