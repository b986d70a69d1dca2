# A witness of 0.2.0 stopped a volume with snapshots at its next failover

**Status:** fixed.

**Found by:** model-run testing of upgrades.

**Symptom:** A first snapshot succeeded while that node did not answer. It later became the mirror, and could not decode
the stream.

**Cause:** The version check skipped unresponsive nodes, and a snapshot leaves no mark in the configuration.

**Fix:** A first snapshot needs the answer of every member of every shard, unless the nodes have stored the feature
level. They do at the first creation in an empty fleet, and at a first snapshot that reaches all of them.

**Failed attempts:** Without the stored level, a new cluster refused a snapshot during a member's crash, which
`SnapshotCrash` showed.

**Cost:** In an upgraded fleet with dead hosts, a first snapshot waits for the replacement of a dead member. An
unresponsive node of 0.2.0 that is no member is still skipped, so it must be upgraded before it gets roles.

**Test:** `test_first_snapshot_waits_for_an_unresponsive_member_of_the_previous_release` in
`tests/compatibility/test_rolling_upgrade.py`.
