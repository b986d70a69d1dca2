# A CreateBucket from a closed connection undid a later DeleteBucket

**Status:** fixed.

**Found by:** model-run testing of buckets.

**Symptom:** A paused gateway resumed, and created a bucket that the client had meanwhile created and deleted elsewhere.

**Cause:** CreateBucket never checked its connection.

**Fix:** It confirms that the connection is open between the claim and the activation. From the claim on, a later
creator finds the bucket or cancels the claim.

**Cost:** A client that half-closes before the answer gets 503.

**Test:** `test_creation_from_a_closed_connection_does_not_undo_a_deletion` in
`tests/integration/test_s3_bucket_creation.py`.
