# A witness of 0.2.0 stopped a volume with snapshots at its next failover

**Status:** fixed.

**Found by:** model-run testing of upgrades.

**Symptom:** A first snapshot succeeded while that node did not answer. It later became the mirror, and could not decode
the stream.

**Cause:** The version check skipped unresponsive nodes, and a snapshot leaves no mark in the configuration.

**Fix:** A first snapshot needs the answer of every member of every shard, unless the nodes have stored the feature
level. They do at the first creation in an empty fleet, and at a first snapshot that reaches all of them. A node of
0.2.0 that the check has skipped does not become the spare or the witness of a volume that has had a snapshot.

**Failed attempts:** Without the stored level, a new cluster refused a snapshot during a member's crash, which
`SnapshotCrash` showed.

**Cost:** In an upgraded fleet with dead hosts, a first snapshot waits for the replacement of a dead member. An
orchestrator can keep proposing a skipped node as a witness, which is refused until that node is upgraded or cordoned.

**Test:** `test_first_snapshot_waits_for_an_unresponsive_member_of_the_previous_release` in
`tests/compatibility/test_rolling_upgrade.py`, and `NewMember.EarlierVersion*`.
