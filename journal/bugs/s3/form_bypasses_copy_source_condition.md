# A form passed for a copy

**Status:** fixed.

**Found by:** model-run testing of bucket access.

**Symptom:** A policy admitted only copies from one bucket. A POST form with a field `x-amz-copy-source` stored its own bytes.

**Cause:** The condition read the header, whatever the operation was.

**Fix:** The router records whether the request is a copy, and only a copy has a source or a metadata directive ([policy-evaluation.md](../../decisions/policy-evaluation.md)).
DeleteObjects refuses the header `If-Match`, which satisfied `s3:if-match` without making any deletion conditional.

**Cost:** None.

**Test:** `test_only_a_copy_has_a_copy_source` in tests/integration/test_s3_policy_guards.py.
