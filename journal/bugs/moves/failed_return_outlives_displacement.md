# A return that had failed for lack of space also prevented the next one

**Status:** fixed.

**Found by:** a model's review of the returns, and then a test on simulated nodes.

**Symptom:** A node's return failed for lack of space, and a failover made it a copy before it had ended that displacement. At its next
maintenance it gave its role up at once, although it had room, and the volume was copied in full to a spare.

**Cause:** `RoleReturn::reset` ran only in a generation in which the node was neither a copy nor displaced.

**Fix:** It also runs in each generation in which the node is a copy.

**Cost:** None.

**Test:** `DisplacedNode.RegainsItsRoleAlthoughTheReturnOfAnEarlierDisplacementHasFailed`.
