# Denied deletions blocked a restore, and were billed

**Status:** fixed.

**Found by:** model-run testing of bucket access.

**Symptom:** Anonymous DeleteObjects twice a second made `snapshot restore` of a private bucket fail as busy.

**Cause:** Once a bucket had any policy, every batch counted as admitted before its keys were known, and sent [an empty write](denied_deletion_resumes_lifecycle.md).

**Fix:** A stranger's batch is undecided until one of its deletions is permitted, so it records no use.

**Cost:** None.

**Test:** `test_denied_deletions_are_no_write` in tests/integration/test_s3_policy_guards.py.
