# A second value hid a header from the policy

**Status:** fixed.

**Found by:** model-run testing of bucket access.

**Symptom:** An empty query parameter hid `x-amz-website-redirect-location` from a Deny, and the header was stored.

**Cause:** The condition read the first value, and the put joined all of them. The condition also read only a value's first 2 KiB.

**Fix:** A request with different values of a single-valued `x-amz-*` header is refused before any operation. Equal values count once, since presigners put a header in both places. Conditions read whole values.

**Cost:** Such requests get 400.

**Test:** `test_header_with_two_values_is_refused` in tests/integration/test_s3_policy_guards.py.
