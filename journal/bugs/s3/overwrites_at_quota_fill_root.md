# Overwrites at the quota moved a bucket's data to its root

**Status:** fixed.

**Found by:** model-run testing of connectors.

**Symptom:** After one pass of overwrites, the root held everything.

**Cause:** `StageBlob` staged nothing for a small object without free quota, and an unstaged put goes to the root.

**Fix:** It credits the replaced object's quota, counts the credit as overhead, and checks the quota again at the
publication.

**Cost:** None.

**Test:** `OverwriteAtTheQuotaGoesToADataShard` in `tests/unit/bucket/overhead_test.cpp`.
