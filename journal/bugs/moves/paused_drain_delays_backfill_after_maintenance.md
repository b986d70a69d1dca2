# A paused drain kept volumes at one complete copy after that node's maintenance

**Status:** fixed.

**Found by:** model-run testing of the operator's runbooks.

**Symptom:** 90 s after `fhv node maintenance --end`, the volume was `degraded`, and the next node's maintenance was refused.

**Cause:** The drain's move survives the maintenance and is to replace the incomplete mirror, so the owner refuses to end the
displacement. That move ignored the pause and the rate limit of a replaced source only while that was unreachable.

**Fix:** A move ignores them whenever its source is no longer a copy.

**Failed attempts:** None.

**Cost:** After a maintenance or a failover of a draining node, its running moves copy at full speed, as a backfill would.

**Test:** `SlowDrain.PauseDoesNotDelayRedundancyAfterAMaintenanceOfTheSource`.
