# A rebalance never ended after the owner of an idle volume died

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** Without an orchestrator it waited for ever, and `rebalance --cancel` failed.

**Cause:** An idle volume fails over only when its copy is reported, and neither command did that. A blocked rebalance
had no exit.

**Fix:** Both report the copy, as a drain does, and so does `drain --cancel`. A rebalance whose moves have all been
blocked for a minute exits 1 with a cause.

**Cost:** None.

**Test:** The three `Rebalance` tests in tests/unit/orchestrator/stalled_operation_test.cpp.
