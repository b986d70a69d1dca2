# A denied deletion resumed the lifecycle rules of an import

**Status:** fixed.

**Found by:** model-run testing of bucket access.

**Symptom:** An anonymous DeleteObjects whose only key was denied ended the pause of an imported bucket's rules, which deleted all restored objects.

**Cause:** A batch without a permitted key sent an empty DeleteObjects to check the access key, and that counted as a client's write.

**Fix:** Such a batch sends only a read.

**Cost:** None.

**Test:** `test_denied_deletions_are_no_write` in tests/integration/test_s3_policy_guards.py.
