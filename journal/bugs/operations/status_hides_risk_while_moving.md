# A handoff hid a volume's risk

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** `status` showed no risk during the handoff of a volume with a dead witness and an incomplete mirror.

**Cause:** The state `moving` skipped every check of the members.

**Fix:** It skips only outdated and sealed records, through which each handoff passes.

**Cost:** None.

**Test:** `HandoffIsNoRiskAndHidesNone` in tests/unit/orchestrator/stalled_operation_test.cpp.
