# A return that waited for space outlasted its displacement, and blocked the volume

**Status:** fixed.

**Found by:** model-run random outages and maintenances on a cluster that was 87% full.

**Symptom:** A nearly full node restarted, and its return waited for space. A maintenance of the volume's owner then chose a spare. The return stayed
`queued` for good: `node maintenance --end` never returned, the volume kept one complete copy until the maintenance's backfill began, and no other move could start.

**Cause:** That failover replaces the displacement, but not the move. `RoleReturn::check_space` ignored a node that was no longer displaced, so the job
kept its `min_free_bytes`, and its 30 s never ran out.

**Fix:** The owner [ends a return](../limits/drain_waits_for_returns.md) whose node is not displaced. `min_free_bytes` is derived anew at each subscription.

**Cost:** None.

**Test:** `Rebuild.ReturnThatWaitsForSpaceEndsWithItsDisplacement`.
