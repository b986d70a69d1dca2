# The dashboard suggested an incomplete command, and missed a pause

**Status:** fixed.

**Found by:** model-run testing of the dashboard in a browser.

**Symptom:** `fhv drain --cancel` lacked its required option. A paused drain was `draining` if another node of the rack
was drained.

**Cause:** The text was fixed, and a pause had to be on every draining node of the rack.

**Fix:** The command names the rack or the nodes, and nodes without a role need not be paused.

**Cost:** None.

**Test:** `test_drain_is_paused_beside_a_drained_node_and_omits_a_dead_one` and
`test_drain_of_a_detached_volume_is_blocked_and_its_command_cancels_it` in tests/integration/test_dashboard.py, in
Chromium.
