# The shards of a reverted root were deleted as orphans

**Status:** fixed.

**Found by:** a model's reading of R22, and then a test of simulated nodes.

**Symptom:** All three members of a root were reverted to before its growth. Once it had passed that generation again, the orchestrator deleted the written shards on the other nodes.

**Cause:** A later generation that omits a shard was taken as proof that none had adopted it. A deletion of the root from a forgotten history counted too.

**Fix:** No client writes to a shard before its adoption, so a written one is deleted only with its root. That deletion does not count while two copies of the root serve, or one refuses it.

**Cost:** The shards of a history that is given up keep their space until the volume is deleted.

**Test:** `ForgottenBranch.WrittenShardOutlastsARootThatHasForgottenIt` and `ItsDeletionDoesNotEraseAShardOfTheRevivedVolume`.
