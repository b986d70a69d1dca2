# One accepted setting made a bucket answer 500 for good

**Status:** fixed.

**Found by:** model-run testing of bucket access.

**Symptom:** After a CORS rule with `&#55357;&#56832;`, every request failed, also the deletion of the rule.

**Cause:** The parser turned references to surrogates into invalid UTF-8. The stored form was not parsed before it was stored, and one unreadable setting failed all requests.

**Fix:** XML with such a reference is refused, and each setting's stored form is parsed first. A stored setting that is unreadable grants nothing: CORS and a website are off, a policy denies
everything but its own replacement, and a public access block has all flags. Using the setting without its invalid bytes was rejected, since that can name another origin.

**Cost:** None.

**Test:** `BucketSettings.UnreadableSettingGrantsNothingAndLeavesTheBucketUsable`, and `test_setting_is_stored_only_if_it_can_be_read` in tests/integration/test_s3_policy_guards.py.
