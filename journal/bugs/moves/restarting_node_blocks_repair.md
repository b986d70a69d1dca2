# A node that restarted repeatedly suspended the repair of a dead one

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** The dead node's idle volume had one copy after 90 s.

**Cause:** A node's return restarts the grace period of those that failed within 5 s of it. That compared the restarted
time, so each return qualified again.

**Fix:** The comparison uses the real start of each outage.

**Cost:** None.

**Test:** `NodeThatRestartsRepeatedlyDelaysNoOtherRepairForLong` in tests/unit/orchestrator/stalled_operation_test.cpp.
