# An offline move stayed detached if the owner could not call its destination, or that disk was full

**Status:** fixed.

**Found by:** model-run testing of drains; the full disk in the simulator.

**Symptom:** The owner's packets to the destination were dropped, or the destination's disk filled during `fhv move
--offline`. The volume refused I/O indefinitely, also with an orchestrator.

**Cause:** `MoveSource::run_move_watch` counted only the checks without a subscription, and such a destination keeps
subscribing.

**Fix:** It also counts a check at which the destination reports a disconnection, or an error and no progress, for 10 s. The
sixth in a row aborts the move.

**Failed attempts:** None.

**Cost:** An offline move that is paused or queued for a minute after an error is aborted too, and must be repeated.

**Test:** `EndedMove.OwnerRollsBackAnOfflineMove*`.
