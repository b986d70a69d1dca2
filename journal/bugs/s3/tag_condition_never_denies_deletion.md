# A Deny that could never match was accepted

**Status:** fixed.

**Found by:** model-run testing of bucket access.

**Symptom:** A Deny of deletions and puts on `s3:ExistingObjectTag` was stored, and the tagged objects were deleted. So was a Deny of `s3:DeleteObject` on the bucket's own ARN.

**Cause:** No check compared a statement's conditions and resources with its actions.

**Fix:** PutBucketPolicy refuses such a statement ([policy-evaluation.md](../../decisions/policy-evaluation.md)). Stored policies still load.

**Cost:** A program that puts such a policy gets `MalformedPolicy`.

**Test:** `BucketPolicy.NewStatementMustApplyToItsActions`, and `test_denial_that_would_protect_nothing_is_refused` in tests/integration/test_s3_policy_guards.py.
