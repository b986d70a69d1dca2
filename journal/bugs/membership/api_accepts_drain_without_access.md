# PUT of a drain replied 202 although no node had answered

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** With a revoked credential or during an outage, the drain was accepted and no node was cordoned.

**Cause:** A drain was admitted on an empty view.

**Fix:** It requires an answer to its first scan. `GET nodes` also reports a refused credential, as `node list` does.

**Cost:** None.

**Test:** `test_drain_is_not_accepted_while_no_node_answers` in tests/integration/test_api_description.py.
