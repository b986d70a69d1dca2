# Tombstones never expired under repeated failovers

**Status:** fixed.

**Found by:** a model-run review of the documented limits. It was a part of [K26](../s3/k26.md).

**Symptom:** With failovers at most 30 s apart, the tombstone horizon never rose.

**Cause:** Each such generation waited 30 s for the destination of an interrupted move.

**Fix:** After more than 20 such generations within the retention, the owner does not wait.

**Cost:** A move of a volume that fails over so often may have to copy again.

**Test:** `TombstoneSchedule.HorizonFollowsAtEveryGenerationLength`.
