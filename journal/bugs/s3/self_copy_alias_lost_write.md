# A self-copy through `tenant_bucket.NAME` erased a put

**Status:** fixed.

**Found by:** model-run testing of buckets.

**Symptom:** A copy of `tenant_bucket.data/object` to `data/object` restored the old content over a put that was
acknowledged meanwhile.

**Cause:** A displaced bucket opens under two names, and `copy_object` detected a self-copy by comparing the names as
given.

**Fix:** It compares the original names, which identify a bucket (R25). The object cache, the only other user of the
name, checks the volume id.

**Cost:** None.

**Test:** `test_self_copy_through_the_volume_name_keeps_a_concurrent_put` in
`tests/integration/test_s3_overlapping_writes.py`.
