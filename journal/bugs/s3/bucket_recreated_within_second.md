# A slow gateway hid a change if the bucket was recreated within the second of a copy

**Status:** fixed.

**Found by:** model-run testing of [an earlier fix](slow_gateway_clock_hides_change.md).

**Symptom:** `aws s3 sync` skipped an object that a gateway with a slow clock had put into the recreated bucket. In a
unit test, a creation time from a fast clock also postdated a delayed put.

**Cause:** The bucket's creation was the lower bound of a put's time, but listings have whole seconds. The bound also
applied if it was in the future.

**Fix:** The bound is the second after the creation, and is ignored while the creation is in the owner's future.

**Failed attempts:** None.

**Cost:** A slow gateway's objects can be dated up to 1 s later. An owner whose clock is still fast cannot tell a
correct gateway from a slow one, until that gateway's clock reaches the creation time.

**Test:** `BucketClock.SlowGatewayDatesNoObjectBeforeTheCreationOfItsBucket` and
`BucketClock.FastClockAtTheCreationDoesNotPostdateADelayedPut`.
