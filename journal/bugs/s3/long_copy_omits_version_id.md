# A copy of over 12 s omitted its version id

**Status:** fixed.

**Found by:** model-run testing of buckets.

**Symptom:** The response was 200 with neither `x-amz-version-id` nor `x-amz-copy-source-version-id`.

**Cause:** Such a copy [sends its headers early](long_copy_never_succeeds.md), and the publication chose the id.

**Fix:** `StageBlob` reserves an id above those of all puts during the copy ([design](../../decisions/reserved-version-ids.md)).

**Cost:** Of two such copies to one key, the earlier one fails with `SlowDown` if it ends last. The early headers wait until the target is staged, and lack `x-amz-expiration`.

**Test:** `test_slow_copy_announces_the_id_of_its_version` and `BucketVersions.ReservedVersionFollowsTheWritesSinceItsReservation`.
