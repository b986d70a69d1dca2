# The API and the dashboard reported a rack as drained without its stopped node

**Status:** fixed.

**Found by:** model-run testing.

**Symptom:** One node of a rack was drained, and the other was down. The API gave `drained` for the rack, and that node gained copies
when it returned. Conversely, if a node stopped during its rack's drain and the orchestrator restarted, the dashboard left it out and
said `no role left`.

**Cause:** `describe_drain` skipped unresponsive nodes, and the check of a drain's end asked only the answering ones for their intent.
Nothing recorded that a drain was of a whole rack.

**Fix:** [One decision](../../decisions/erasure-decision.md), which needs a stored drain for every node, and a recorded scope.

**Test:** tests/unit/orchestrator/drain_state_test.cpp.
