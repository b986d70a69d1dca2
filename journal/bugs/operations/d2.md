# The dashboard showed blocked drains as running

**Status:** fixed.

**Found by:** model-run testing of the dashboard in a browser.

**Symptom:** A drain that waited for a detached or `unknown` volume, or for a raw `seed`, was `draining`, with no
notice.

**Cause:** Only a lack of nodes or space counted as blocked.

**Fix:** These causes count too, also in the API. The command still waits for them.

**Cost:** None.

**Test:** `test_drain_of_a_detached_volume_is_blocked_and_its_command_cancels_it` in
tests/integration/test_dashboard.py, in Chromium.
