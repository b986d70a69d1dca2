# A new copy on the witness's host served without a recorder

**Status:** fixed.

**Found by:** model-run testing of partitions, old disks and retirements.

**Symptom:** Two cut-off hosts acknowledged writes, and their retirement gave the volume a second owner.

**Cause:** `needs_recorder` took any new copy other than the witness for a node on a third host.

**Fix:** A new copy needs a recorder whenever the witness changes with it, which it always does if they share a host.
Testing only whether the replaced copy became the witness would have missed a move with a new witness.

**Cost:** A move of the mirror that also replaces the witness serves only after the new witness has stored it: one more
round trip and sync in its interruption.

**Test:** `SharedHost.SpareOnTheHostOfTheWitnessServesOnlyWithARecorder`, and two cases of `NeedsRecorder`.
