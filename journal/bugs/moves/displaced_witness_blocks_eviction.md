# A cordoned node's former volumes were never moved

**Status:** fixed.

**Found by:** model-run testing of the operator's commands.

**Symptom:** The orchestrator did not unload a node that was 92% full.

**Cause:** A cordoned node does not return, so its displacement lasted, and planners skip such volumes. An old
displacement also kept the next failed node from regaining its role.

**Fix:** A cordoned node ends its displacement once the mirror is complete, and a draining one at once. A failover
replaces a displacement whose backfill has ended.

**Cost:** One more generation per such volume.

**Test:** `DisplacedNode.DisplacementOfACordonedNodeEndsWithTheBackfill` and
`RegainsItsRoleAlthoughAnEarlierOneNeverReturned`.
