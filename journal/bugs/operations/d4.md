# The dashboard showed unknown figures as zero

**Status:** fixed.

**Found by:** model-run testing of the dashboard in a browser.

**Symptom:** With all nodes down it said `No volume exists`, and with both copies down `0%, 0 B`.

**Cause:** It ignored `complete`, and whether a copy had reported its size.

**Fix:** Such figures are `unknown` or `at least` a number.

**Cost:** None.

**Test:** `test_outages_promise_no_impossible_repair_and_show_no_unknown_figure_as_zero` in
tests/integration/test_dashboard.py, in Chromium.
