# An object's date from the start of its upload hid the change

**Status:** fixed.

**Found by:** model-run testing of the gateways' fixes.

**Symptom:** `If-Modified-Since` answered 304 for new content after a deletion. A sync from bucket to bucket during a
multipart upload of the same size never copied the new object. 0.3.0 had neither.

**Cause:** The fix of sync_skips_file_changed_during_upload.md dates an object before it becomes visible.

**Fix:** Date conditions also compare the time of publication. A copy records its time in its source, and the object that
replaces the source is dated after that. [One order of events](copy_hides_changed_file.md) remains.

**Failed attempts:** Dating an object after any read of its predecessor was rejected unbuilt: the first bug would return for
every object that is served to readers.

**Cost:** Object records have two appended fields. Each CopyObject and UploadPartCopy writes once to its source's bucket.

**Test:** `test_date_condition_sees_an_object_whose_upload_began_before_a_deleted_one` and
`test_object_is_newer_than_a_copy_that_was_made_during_its_upload`.
