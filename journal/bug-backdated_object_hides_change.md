# An object's date from the start of its upload hid the change

**Status:** open.

**Found by:** model-run testing of the gateways' fixes.

**Symptom:** `If-Modified-Since` answered 304 for new content after a deletion. A sync from bucket to bucket during a
multipart upload of the same size never copies the new object. 0.3.0 had neither.

**Cause:** The fix of bug-sync_skips_file_changed_during_upload.md dates an object before it becomes visible.

**Fix:** Date conditions also compare the time of publication. The sync between buckets remains.

**Failed attempts:** A listing has one time per object. A sync into the bucket needs the upload's start, and one out of
it the publication, so each choice fails one of them.

**Cost:** Object records have an appended field.

**Test:** `test_date_condition_sees_an_object_whose_upload_began_before_a_deleted_one`, and the expected failure in
tests/known_bugs.
