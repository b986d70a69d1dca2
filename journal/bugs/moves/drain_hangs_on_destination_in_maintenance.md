# A drain waited indefinitely for a destination in maintenance

**Status:** fixed.

**Found by:** model-run testing of retirements and drains.

**Symptom:** The drain neither ended nor failed while the destination of one move was running in maintenance.

**Cause:** Such a destination postpones the handoff, and the planner's timeout covered only an unresponsive one.

**Fix:** The planner aborts such a move after 15 grace periods without progress, if it planned the move or a member is
draining.

**Cost:** The seed is copied again.

**Test:** `Erasure.DrainReplacesADestinationThatStaysInMaintenance`.
