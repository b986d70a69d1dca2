# s3cmd cannot copy a tagged or expiring object

**Found by:** a model-run test with stock S3 clients.

**Symptom:** `s3cmd modify` and a multipart `s3cmd cp` got 501.

**Cause:** s3cmd sends the headers of its HEAD response back, and the gateway refused its own `x-amz-expiration` and `x-amz-tagging-count`.

**Fix:** Both are accepted, and have no effect.

**Cost:** None.

**Test:** `test_s3cmd_copies_a_tagged_and_expiring_object` in `tests/integration/test_s3_clients.py`.
