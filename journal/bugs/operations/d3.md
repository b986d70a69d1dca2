# The dashboard promised impossible repairs

**Status:** fixed.

**Found by:** model-run testing of the dashboard in a browser.

**Symptom:** It said that a node's volumes are repaired elsewhere, with two hosts left, two members down, or both copies
retired.

**Cause:** The notice had one text.

**Fix:** The advice depends on the active hosts and on `unknown` volumes, and retired nodes have their own notice.

**Cost:** None.

**Test:** `test_outages_promise_no_impossible_repair_and_show_no_unknown_figure_as_zero` in
tests/integration/test_dashboard.py, in Chromium.
