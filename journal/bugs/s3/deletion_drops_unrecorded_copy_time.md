# A deletion dropped the time of a copy from the second of its source

**Status:** fixed.

**Found by:** model-run testing of buckets.

**Symptom:** During a multipart upload of a key, an object was put there, copied within that second, and deleted. The completed
object was older than the copy, so `aws s3 sync` skipped it. No release had it.

**Cause:** `RecordCopy` stored nothing in the second of the object's own time, which a deletion does not pass on to open uploads.

**Fix:** It omits the time only in the second of an earlier copy.

**Failed attempts:** None.

**Cost:** Such a copy rewrites its source's record, as a later one does.

**Test:** `BucketClock.UploadIsDatedAfterACopyInTheSecondOfItsDeletedSource`.
