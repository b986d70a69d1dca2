# A drain aborts its move to a node that stops directly after `node maintenance`

**Status:** fixed in 0.5.0.

**Found by:** model-run testing of drains.

**Symptom:** A move's destination stops within 0.5 s of `fhv node maintenance`. The move is aborted after 10 s instead of 15 minutes.
The drain plans it again, and ends.

**Cause:** The reconciler takes the maintenance flag from the node's last status, and has not polled it since the command.

**Fix:** The command returns no sooner than 1.5 s after the node has stored the intent, which covers one poll of every orchestrator. That also keeps the node's witness roles.
An orchestrator that starts while the node is down still takes it for crashed, which costs only copying.

**Failed attempts:** None was built. The destination could tell the move's source, but a witness has no such path.

**Cost:** Up to 1.5 s per maintenance, less the time of its failovers.

**Test:** `SlowDrain.MoveWaitsForADestinationThatStopsAsSoonAsItsMaintenanceHasBegun`.
