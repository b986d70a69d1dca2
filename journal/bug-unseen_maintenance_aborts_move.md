# A drain aborts its move to a node that stops directly after `node maintenance`

**Status:** open.

**Found by:** model-run testing of drains.

**Symptom:** A move's destination stops within 0.5 s of `fhv node maintenance`. The move is aborted after 10 s instead of 15 minutes.
The drain plans it again, and ends.

**Cause:** The reconciler takes the maintenance flag from the node's last status, and has not polled it since the command.

**Fix:** None.

**Failed attempts:** None was made.

**Cost:** None.

**Test:** tests/known_bugs/scripts/unseen_maintenance_aborts_move.py, an expected failure.
