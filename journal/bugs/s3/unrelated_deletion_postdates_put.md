# The deletion of another key postdated a delayed put

**Status:** fixed.

**Found by:** model-run testing of the fix for [slow gateway clocks](slow_gateway_clock_hides_change.md).

**Symptom:** A file changed while its put waited, and another key was put and deleted meanwhile. `aws s3 sync` then skipped the file.

**Cause:** The latest time of a deleted object bounded the puts of every key.

**Fix:** It bounds only a key that has a tombstone, or a put whose start is over 10 minutes ago, since tombstones then expire.

**Failed attempts:** None.

**Cost:** One more index lookup for a put that began before that time.

**Test:** `BucketClock.DeletionOfAnotherKeyDoesNotPostdateADelayedPut`.
