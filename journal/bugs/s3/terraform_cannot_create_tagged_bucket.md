# Terraform cannot create a bucket with tags

**Found by:** a model-run test with stock S3 clients.

**Symptom:** The AWS provider sends the tags in CreateBucketConfiguration, got 501, and failed the apply.

**Cause:** The provider repeats the request without tags only after `UnsupportedArgument` or `MalformedXML`.

**Fix:** `Tags` is refused with `400 UnsupportedArgument`. The provider itself was not run again.

**Cost:** None.

**Test:** `test_tags_are_refused_with_a_code_after_which_terraform_omits_them` in `tests/integration/test_s3_bucket_creation.py`.
