# An aborted incoming move failed every drain of its destination

**Status:** fixed.

**Found by:** model-run testing of retirements and drains.

**Symptom:** A destination crashed, and the volume's members were drained and erased. After its return, it kept the
move, and its drain exited 1.

**Cause:** It asked only the members in its own record, and an orchestrator informs no record without data.

**Fix:** A destination that has been disconnected for 10 s searches the fleet for a later generation, whose owner then
refuses the move. That needs no orchestrator.

**Cost:** One request to each node per search, at intervals that grow to a minute.

**Test:** `Erasure.AbortedIncomingMoveEndsAfterAllOfItsMembersWereErased`.
