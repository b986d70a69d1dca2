# Two contradictory `failover` verbs both succeeded

**Status:** fixed.

**Found by:** model-run testing of moves and failovers.

**Symptom:** Both copies reported that they had become the owner.

**Cause:** Any successor with the cause `failover` counted as the result of the verb.

**Fix:** The successor must also name the receiver as its owner.

**Cost:** None.

**Test:** `ConflictingVerbs.OneOfTwoContradictoryFailoversSucceeds`.
