# A conditional write disclosed an ETag to a caller that could not read the object

**Status:** fixed.

**Found by:** a review of bucket policies, confirmed with real processes.

**Symptom:** With only `s3:PutObject` or `s3:DeleteObject`, a wrong `If-Match` answered 412 and the right one succeeded. An ETag
is usually the content's MD5, so the caller could confirm guesses of that content.

**Cause:** Puts, copies, completions of uploads and deletions needed only their own permission. Amazon S3's user guide ("How to perform
conditional deletes") also requires `s3:GetObject` for an ETag, and no more than the write's permission for `If-None-Match: *`.

**Fix:** Such a write first reads the object's attributes with the permission `s3:GetObject`, or `s3:GetObjectVersion` for a version. If that
permission depends on the object's tags or ACL, the write can only match the ETag that was read. Adding the permission to the write's own would
save the read, but a write does not see the tags, so it would miss a `Deny` on them or refuse the owner.

**Cost:** One unbilled read of the bucket's owner for each write with an ETag.

**Test:** `test_write_tests_an_etag_only_with_permission_to_read`.
