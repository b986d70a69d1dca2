# Keys and headers of objects bypassed the quota

**Status:** fixed.

**Found by:** a model-run review of the documented limits.

**Symptom:** An empty object or an upload with a key of 1 KiB and headers of 8 KiB was charged 1 KiB, so a tenant could store
nine times its quota.

**Cause:** Only the data was charged.

**Fix:** The charge is the largest of the data, the key with the headers, and 1 KiB. Ordinary objects keep their charge, and
none stores much more than twice its own. Objects from earlier releases keep theirs.

**Failed attempts:** None.

**Cost:** Small objects with over 1 KiB of key and headers use more quota. An owner of 0.3 that deletes one during an upgrade
leaves the difference to a [recount](../upgrades/upgrade_leaks_bucket_quota.md).

**Test:** `BucketTest.KeyAndHeadersAreChargedIfTheyExceedTheData`.
