# A denial of unsigned payloads admitted them

**Status:** fixed.

**Found by:** model-run testing of bucket access.

**Symptom:** A Deny of `UNSIGNED-PAYLOAD` admitted presigned puts, and a put whose query had another value.

**Cause:** The condition read the header through the query, and the signature read it elsewhere.

**Fix:** The condition tests the payload hash of the authentication. A presigned request and a form have `UNSIGNED-PAYLOAD`.

**Cost:** Such a Deny on `s3:*` now refuses presigned gets too. The first version also refused anonymous gets, which an attempt to break it found; those have no value for the key.

**Test:** `test_payload_condition_tests_the_hash_that_was_signed` in tests/integration/test_s3_policy_guards.py.
