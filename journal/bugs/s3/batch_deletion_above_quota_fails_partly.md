# A batch deletion answers 403 after deleting some keys

**Found by:** a model-run test of buckets at their limits.

**Symptom:** Above the quota, a DeleteObjects that named an already deleted key deleted half of its keys and answered `403 QuotaExceeded`, on every
repetition. A key revoked during a batch gave `403 InvalidAccessKeyId` after deletions too.

**Cause:** The owner charged a delete marker that only replaces the null version. The gateway failed the request for one key's refusal, and turned only
two error codes into 500 after a deletion. One range's refusal could also hide another's unknown outcome.

**Fix:** The replaced null version is credited. A quota refusal is the result of its key. Every error after a deletion is 500, and among ranges 500
takes precedence. An owner of 0.5 still refuses the replacing marker, for that key alone.

**Cost:** Each refused key takes a command of its own. Deleting an absent key with versioning suspended reads up to four more rows. Not timed.

**Test:** `tests/integration/test_s3_batch_deletion.py`. No test covers the precedence among ranges.
