# Volumes kept one complete copy for 15 minutes after the maintenance of a cordoned node

**Status:** fixed.

**Found by:** model-run testing of membership changes.

**Symptom:** After `fhv node maintenance --end`, they stayed `degraded`, and the next node's maintenance was refused.

**Cause:** A cordoned node takes no role back. It ended its displacement only after the backfill, which waited for that
displacement's grace period.

**Fix:** A cordoned node that is not in maintenance ends a planned displacement at once.

**Failed attempts:** None.

**Cost:** The mirrors copy everything, unless the node is uncordoned before `--end`. The command does not wait for that
backfill.

**Test:** `DisplacedNode.EndOfTheMaintenanceOfACordonedNodeStartsTheBackfill`.
