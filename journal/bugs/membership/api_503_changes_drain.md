# PATCH and DELETE of a drain replied 503 after they had changed it

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** With one dead node, the others were paused or uncordoned, although 503 means no effect.

**Cause:** The missing node's `unreachable` became the result of the whole request.

**Fix:** Each failure after the first change is `unknown` (504). Likewise, a refused PUT no longer ends the task of an
earlier one.

**Cost:** None.

**Test:** `ChangeOfADrainThatReachesSomeNodesIsNoRefusal` in tests/unit/orchestrator/stalled_operation_test.cpp.
`test_change_that_reaches_only_some_nodes_is_no_refusal` in tests/integration/test_api_description.py.
