# A closed connection's setting overrode its later deletion

**Status:** fixed.

**Found by:** model-run testing of bucket settings with a frozen gateway.

**Symptom:** A gateway froze with the PutBucketLifecycle, PutBucketPolicy or PutBucketAcl of a closed connection. The client withdrew the
setting elsewhere, and the gateway then installed it. The same held for every other setting.

**Cause:** The deletion of an absent setting stored nothing, so it had no footprint (R11). In a bucket without any setting, the gateway did
not even send it.

**Fix:** The gateway always sends `PutSetting`, and its footprint is the setting that it names. A bucket that never had a setting still
gets no epoch from a deletion.

**Cost:** Such a deletion is a replicated write instead of a read: a median of 1.0 to 1.2 ms instead of 0.13 to 0.21 ms, in three
alternating runs with three local nodes on a loaded machine.

**Test:** `test_s3_change_in_a_frozen_gateway_never_overwrites_a_later_one_that_changes_nothing` in
`tests/integration/test_closed_connections.py`.
