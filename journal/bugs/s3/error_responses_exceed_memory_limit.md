# Unread error responses held uncounted memory

**Status:** fixed.

**Found by:** model-run testing of bucket access.

**Symptom:** 40 anonymous connections added 1.7 GiB to a gateway.

**Cause:** An error quoted 8 MB of its request, and was sent after the request's memory had been released.

**Fix:** Every S3 error keeps at most the first and the last 768 bytes of its message, from its creation on.

**Cost:** None.

**Test:** `test_error_quotes_only_a_part_of_a_long_value` in tests/integration/test_s3_policy_guards.py.
