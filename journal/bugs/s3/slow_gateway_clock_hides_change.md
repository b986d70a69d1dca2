# A gateway's slow clock dated an object before its deleted predecessor

**Status:** fixed.

**Found by:** model-run testing of the fix for [delayed puts](delayed_put_hides_changed_file.md).

**Symptom:** A key was synchronized to another bucket, deleted, and put again through a gateway whose clock was 60 s slow.
The new object was older than the copy of the first, so `aws s3 sync` skipped it.

**Cause:** The owner bounded the gateway's start time only by the replaced object, and a deleted one left no bound.

**Fix:** A bucket stores the latest time at which a deleted object was modified or copied. The gateway's clock counts only from the
second after that, [for a deleted key](unrelated_deletion_postdates_put.md).
A bucket that is deleted and created again starts without that time, so no put counts as started before the oldest entry of the
bucket's history. A node dates that entry, whereas the slow gateway can have set `created_unix_ms`.

**Failed attempts:** None. Durations alone were rejected, since they omit a put's wait in the network.

**Cost:** One appended field in the bucket's state. Until a slow gateway's clock has reached the bucket's creation, its objects have
that time.

**Test:** `BucketClock.SlowGatewayDatesNoObjectBeforeADeletedPredecessorOrItsCopy` and
`BucketClock.SlowGatewayDatesNoObjectBeforeTheCreationOfItsBucket`.
