# After an accepted loss, DeleteBucket trusted a wrong object count

**Status:** fixed.

**Found by:** a model-run review of the source.

**Symptom:** DeleteBucket could erase a bucket that had objects, or refuse an empty one for good. Deletions could wrap the used
bytes around, after which every put exceeded the quota.

**Cause:** An accepted loss can omit a mutation and keep later ones, whose totals include it.

**Fix:** `CloseBucket` looks for an object in the index, and the totals stop at 0. A [recount](../upgrades/upgrade_leaks_bucket_quota.md)
then corrects them.

**Failed attempts:** None.

**Cost:** One index scan per DeleteBucket.

**Test:** The two tests of counted objects in `tests/unit/bucket/accepted_loss_test.cpp`.
