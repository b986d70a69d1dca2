# A shard that missed a deletion acknowledged writes

**Status:** fixed.

**Found by:** model-run testing of leads from the code.

**Symptom:** A connection that had got `EIO` from the deleted root still wrote to a shard that had been down.

**Cause:** The client checked only that shard's own record.

**Fix:** It fails the requests for every shard once it knows that the root is deleted. Its next lease renewal tells it,
within 2 s.

**Cost:** None. A gateway that reaches no member of the root still writes to such a shard until an orchestrator deletes
it, since shards must serve while their root is down.

**Test:** `test_shard_that_missed_the_deletion_acknowledges_no_write` in `tests/integration/test_partial_effects.py`.
