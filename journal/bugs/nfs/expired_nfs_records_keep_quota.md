# Expired records of NFS calls kept a tree's quota

**Status:** fixed.

**Found by:** model-run testing of the fix for [evicted results](evicted_nfs_call_runs_twice.md).

**Symptom:** Three days after 250,000 overwrites, a tree of 8 MiB with one small file still had no free quota.

**Cause:** Only later evictions and new slots removed expired records, four at a time.

**Fix:** A tree's owner sweeps them every hour, in mutations of 256. It sweeps the eviction records also 2 s after its activation.
The stored results wait for its first hour, since an owner whose clock is a day ahead would delete those that a retry still needs.

**Failed attempts:** None.

**Cost:** One scan of a tree's records per hour and per generation.

**Test:** `RecordExpiry.IdleTreeFreesOnlyTheExpiredRecords`.
