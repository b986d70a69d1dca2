# A deletion dropped the time of an object's latest copy

**Status:** fixed.

**Found by:** a model-run review of the fix for [backdated objects](backdated_object_hides_change.md).

**Symptom:** An object was copied and deleted during a multipart upload of its key. The new object was older than the copy, so a sync
between the buckets skipped it. No release had it.

**Cause:** Only the object's record held `copied_unix_ms`.

**Fix:** A deletion passes that time on to the key's first eight open uploads. Single puts have no index by key, and remain in
[the open bug](copy_hides_changed_file.md).

**Failed attempts:** None. One time for the whole bucket was rejected, since every rename would then hide changes of other files.

**Cost:** One appended field, and one scan per deletion of a copied object.

**Test:** `BucketClock.UploadIsDatedAfterTheCopyOfADeletedPredecessor`.
