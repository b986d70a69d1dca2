# The dashboard showed a whole rack as drained after the drain of one node

**Status:** fixed.

**Found by:** model-run testing of the dashboard in a browser.

**Symptom:** The rack's other node was dead, and had not been drained.

**Cause:** A dead node was assumed to be draining if the rest of its rack or a node of its host was.

**Fix:** It counts only if it was draining when it last answered, or if the API was asked to drain it.

**Cost:** A node that died before `fhv drain --rack` is not counted in the label.

**Test:** `test_drain_is_paused_beside_a_drained_node_and_omits_a_dead_one` in tests/integration/test_dashboard.py, in
Chromium.
