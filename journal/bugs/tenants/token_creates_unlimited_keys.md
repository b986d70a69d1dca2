# A tenant's token could create access keys without limit

**Status:** fixed.

**Found by:** reading the code of access control.

**Symptom:** Revoked keys stay, and a bucket's export fails once its keys exceed 4 MiB, so a tenant could end its bucket's backups. That failure was not reproduced.

**Cause:** Nothing counted the keys.

**Fix:** A tenant's token is refused a bucket's 1,001st key. A tenant's own keys are not exported, and stay unlimited.

**Cost:** One listing of the keys per creation. Concurrent requests can exceed the limit by their number.

**Test:** `test_token_creates_a_bounded_number_of_bucket_keys`.
