# A drain that waited for another, paused drain printed no cause

**Status:** fixed.

**Found by:** model-run testing of the operator's runbooks.

**Symptom:** While the move of a volume's owner was paused, the drain of its witness printed `0 blocked` and did not end.

**Cause:** A command looked for a pause only on its own nodes, but waits for any move of the volume.

**Fix:** It prints `the drain of NODE is paused` for the source of that move too. It still waits until that drain is resumed or
cancelled.

**Failed attempts:** None.

**Cost:** None.

**Test:** `SlowDrain.DrainOfTheWitnessNamesThePauseOfAnotherDrain`.
