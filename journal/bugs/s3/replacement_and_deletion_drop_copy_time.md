# A replacement and a deletion dropped the time of an object's copy

**Status:** fixed.

**Found by:** model-run testing of buckets.

**Symptom:** During a multipart upload of a key, its object was copied, replaced and deleted. The completed object was older than the
copy, so `aws s3 sync` between the buckets skipped it.

**Cause:** The replacement's record had no time of a copy, so its deletion passed none on to the upload.

**Fix:** An object inherits that time from the one that it replaces.

**Failed attempts:** None.

**Cost:** None.

**Test:** `BucketClock.UploadIsDatedAfterTheCopyOfAPredecessorThatWasReplacedBeforeItsDeletion`.
