# A copy that was moved back kept its space for 10 minutes

**Status:** fixed.

**Found by:** model-run random moves and outages, with a comparison of the nodes' and the volumes' allocated bytes.

**Symptom:** A drain or an orchestrator moved a copy from A to B. When it later returned to A, B freed nothing for 10 minutes, unless it was full or cordoned.

**Cause:** `SupersededCopy` remembered the completed move. Its source was a copy again, so B took its superseded copy for the partial seed of an aborted move.

**Fix:** A node forgets the move when it becomes a copy.

**Cost:** None.

**Test:** `DrainedDuties.DestinationFreesACopyThatIsMovedBackToTheDrainedNode`.
