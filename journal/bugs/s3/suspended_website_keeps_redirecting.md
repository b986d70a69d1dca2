# A suspended tenant's website kept redirecting

**Status:** fixed.

**Found by:** model-run testing of bucket access.

**Symptom:** Every visitor still got 301 to the tenant's URL.

**Cause:** A redirect needs only the settings, whose read a suspension admits.

**Fix:** A redirect checks the bucket's properties, which that read has just fetched.

**Cost:** None.

**Test:** `test_suspension_stops_the_redirects_of_a_website` in tests/integration/test_s3_policy_guards.py.
