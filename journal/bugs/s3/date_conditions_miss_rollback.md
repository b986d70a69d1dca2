# Date conditions missed a change back to an older object

**Status:** fixed.

**Found by:** model-run testing of reports and stock clients.

**Symptom:** After the deletion of the newest version, or a restore, `If-Modified-Since` answered 304 and `If-Unmodified-Since` passed for changed content.

**Cause:** The conditions took the object's publication for the time at which it became visible.

**Fix:** A version records when it became current again, also in an increment, and a range records its latest restore or accepted loss. Slices carry the latter. The key's next
version is dated after the deleted one. Changing `published_unix_ms` would have restarted lifecycle ages, and a field of `ObjectInfo` would have failed every conditional update by a gateway of 0.5.

**Cost:** A restore visits no single object, so it counts for the unchanged ones too, unless the request states their own `Last-Modified`. A cached get with `If-Unmodified-Since`
is a command of its own instead of a part of a batch.

**Test:** `test_date_conditions_see_a_rollback`, `BucketLoss.RevertedObjectCountsAsChangedAtTheLoss` and `BucketVersions.UploadIsDatedAfterAVersionThatIsDeletedBeforeItsCompletion`.
