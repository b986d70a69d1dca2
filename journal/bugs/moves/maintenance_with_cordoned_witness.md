# Maintenance and drains ignored a node that a spare had replaced

**Status:** fixed.

**Found by:** model-run testing of the operator's commands.

**Symptom:** `maintenance --end` returned before the node had its roles, and the drain of a node that died in
maintenance waited 15 minutes.

**Cause:** Both took a displaced node to be the witness.

**Fix:** The command waits for any displacement of the node, and a drain sends `end_displacement`.

**Cost:** None.

**Test:** `DisplacedNode.EndOfMaintenanceWaitsForANodeThatASpareReplaced` and
`DrainOfANodeThatASpareReplacedStartsTheBackfill`.
