# A residual record blocked the name of a deleted volume

**Status:** fixed.

**Found by:** model-run testing of the core under faults.

**Symptom:** With the last three members of a moved and deleted volume dead, its name could not be used.

**Cause:** A former member's record resolved to `unknown`, which creation refused although the name index had the deletion.

**Fix:** If only residual records show such a volume, the name index decides.

**Cost:** None.

**Test:** `DeadHost.ResidualRecordReservesOnlyARegisteredName`.
