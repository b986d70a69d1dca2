# A copy during an upload hides a change of the uploaded file

**Status:** a [documented limit](../../../docs/reference/buckets.md#a-limit-of-sync-tools), which no server can remove.

**Found by:** a model-run review of the fix for [backdated objects](backdated_object_hides_change.md).

**Symptom:** During one upload, its file changes without a change of size, and then the replaced object is copied. The new
object is newer than the file, so `aws s3 sync` does not upload the file again. 0.3.0 had this without the copy.

**Cause:** The sync into the bucket needs a date before the file's change, and the sync out of it a date after the copy.

**Fix:** None exists while a copy has the time at which it was made: a listing has one time per object, and the change precedes the copy. The gateway knows of the copy but
not of the change, so it serves the copy. It cannot do even that if the copy goes through a client, if the source is deleted
during a single put or with over eight open uploads, or if the source's node is full. Those objects keep the time of the upload's start.

**Failed attempts:** Each of the two dates was tried, and fails one of the syncs. Dating the copy before the source's open uploads
would serve both, but was rejected unbuilt: one abandoned upload would date new copies up to 7 days back, which hides them from a sync out
of their own bucket, and exposes them to a deletion by age.

**Cost:** None.

**Test:** `test_bucket_limits.py` in `tests/known_bugs`.
