# A current version was dated before the delete marker below it

**Status:** fixed.

**Found by:** model-run testing of versioned buckets with rclone.

**Symptom:** A key was deleted during its upload. `rclone sync --s3-version-at` orders versions by date, so it omitted the object and
deleted the local copy.

**Cause:** A new date advanced only past the replaced object, and below a marker there is none.

**Fix:** It advances past the current marker too.

**Cost:** None: the put already read that marker.

**Test:** `UploadIsDatedAfterADeleteMarkerThatPrecedesItsCompletion` in `tests/unit/bucket/version_test.cpp`.
