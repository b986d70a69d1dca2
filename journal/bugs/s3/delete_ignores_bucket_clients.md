# A deletion ignored a bucket's clients

**Status:** fixed.

**Found by:** a model-run audit of the documented promises.

**Symptom:** `volume delete` without `--force` erased a bucket to which a client was writing.

**Cause:** `check_volume_unused` exempted buckets, since S3 opens nothing.

**Fix:** Each request with a valid access key renews the lease that NFS requests use, also if the gateway's cache supplies the data.
That alone missed a client that paused for over 4 s, whose acknowledged objects were then erased. So a bucket with objects or uploads
is also refused while it has a key that is not revoked, or a tenant. An idle client of an empty bucket is not detected, and loses nothing.

**Failed attempts:** Requiring an empty bucket even without a key was rejected unbuilt. A disk or a tree with data and no client can be deleted, scripts
delete idle buckets in the same way, and DeleteBucket already offers that check.

**Cost:** Up to three small messages per 2 s for each busy bucket and gateway thread. A deletion waits up to 6 s after the last
request, and needs the owner or `--force`.

**Test:** `test_bucket_is_kept_while_a_valid_key_sends_requests` and `test_objects_of_an_idle_client_are_kept` in `tests/integration/test_volume_deletion.py`.
