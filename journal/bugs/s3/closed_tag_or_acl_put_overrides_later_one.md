# A closed connection's tags or ACL overrode a later change to the same value

**Status:** fixed.

**Found by:** model-run testing of object tags and ACLs with a frozen gateway.

**Symptom:** A gateway froze with the PutObjectTagging or PutObjectAcl of a closed connection. The client restated the old value elsewhere,
and the object then got the withdrawn tags, or became public.

**Cause:** The gateway answered a change to the stored value without a command, so the late write had nothing to conflict with (R11).

**Fix:** The gateway always sends `UpdateObject`, and its footprint includes the key that it names. The owner leaves an unchanged record
alone, so the object keeps its revision and needs no space.

**Cost:** Such a request adds one replicated write to its read: a median of 1.4 to 2.0 ms instead of 0.15 to 0.18 ms, in three
alternating runs with three local nodes on a loaded machine.

**Test:** `test_s3_change_in_a_frozen_gateway_never_overwrites_a_later_one_that_changes_nothing` in
`tests/integration/test_closed_connections.py`.
