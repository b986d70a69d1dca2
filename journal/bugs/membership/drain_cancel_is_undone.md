# A waiting drain undid its cancellation

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** `drain --cancel` exited 0, and the node was draining again.

**Cause:** The requests that stored the intent timed out but took effect. The drain then took the cleared intent for
that of a returned node.

**Fix:** The intent counts as confirmed once a scan or a probe shows it. The cancellation checks the intent at its end,
and repeats if it is back.

**Cost:** None.

**Test:** `CancellationEndsADrainWhoseIntentWasNeverConfirmed` in tests/unit/orchestrator/stalled_operation_test.cpp.
