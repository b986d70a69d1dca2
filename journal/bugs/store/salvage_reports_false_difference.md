# Equal copies were reported as different after a salvage

**Status:** fixed.

**Found by:** model-run testing with bad sectors.

**Symptom:** A replaced copy returned and supplied sectors that both current copies had lost. `fhv status` then reported
`the copies differ` until the next scrub, although `fhv verify` found them equal.

**Cause:** The mirror compares itself with the owner before it releases that copy, while the owner salvages. It fetched the sectors
that the owner had by then, and compared again. Further salvaged sectors made that comparison unequal, which counted as a difference.

**Fix:** Between current copies, data that is still unreadable after a repair postpones the comparison. A seed still restarts.

**Cost:** None.

**Test:** `DoubleDamage.BlocksThatTheOwnerSalvagesDuringTheMirrorsComparisonAreNoDifference`.
