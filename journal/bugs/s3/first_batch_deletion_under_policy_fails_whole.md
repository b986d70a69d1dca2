# The first batch of deletions under a policy failed as a whole

**Status:** fixed.

**Found by:** model-run testing of the clients.

**Symptom:** At a gateway thread that had not read a policy yet, a DeleteObjects with one denied key answered 403. With an ETag condition, another key was deleted nevertheless.

**Cause:** The keys were judged by the cached settings. After the owner's refusal of those, the whole group was judged at once.

**Fix:** A group that newer settings refuse is repeated without its denied keys. A denial after some deletions answers 500, since 403 would say that nothing was deleted.
Reading the settings before each batch was rejected: it needs the root, which a split bucket's requests otherwise do not.

**Cost:** None.

**Test:** `test_batch_reports_its_denied_keys_at_a_gateway_that_lacks_the_policy`.
