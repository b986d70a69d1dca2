# A range that was down applied a withdrawn lifecycle rule

**Status:** fixed.

**Found by:** model-run testing of lifecycle rules during an outage.

**Symptom:** A rule was deleted while some ranges were down, before anything was due. When they returned, they deleted 24 to 55 of 600
objects. A range that had missed PutBucketVersioning expired objects without a marker.

**Cause:** `ApplyLifecycle` stated no settings epoch, so a range used its own copy of the settings.

**Fix:** For each step on a range shard, the gateway takes its time, then reads the epoch from the root, and sends both. In that order, a
delayed step expires only what was due while its rules were in force. A shard refuses a step with another epoch or with none, and the
gateway then copies the settings to it.

**Cost:** One read of the root per step of a range shard. The shards expire nothing while the root is down. Gateways of 0.5 needed
[a further fix](previous_gateway_never_expires_split_bucket.md).

**Test:** `OutdatedRange` in `tests/unit/bucket/split_test.cpp`.
