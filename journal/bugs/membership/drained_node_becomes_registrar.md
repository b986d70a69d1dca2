# A node that was dead during its drain became a registrar

**Status:** fixed.

**Found by:** model-run review of the paths that give a node a role.

**Symptom:** After its return, later drains put the name index and the records of deleted volumes on it, although it could be erased.

**Cause:** Both choices read only the node's own `is_draining`.

**Fix:** They also skip a node whose drain other nodes store, and do not count it towards the remaining majority or records.

**Failed attempts:** None.

**Cost:** None.

**Test:** `ReturnedNodeBecomesNoRegistrar` and `ReturnedNodeGetsNoRecordOfADeletedVolume` in tests/unit/orchestrator/peer_drain_test.cpp.
