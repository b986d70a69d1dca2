# The dashboard showed a drain as ended while its rack had the only complete running copy

**Status:** fixed.

**Found by:** model-run testing of the dashboard in a browser.

**Symptom:** The rack's label was `no role left` during the backfill that needed it.

**Cause:** The dashboard counted only members, whereas the command and the API each had further conditions of their own.

**Fix:** All use `depends_on_nodes` and `check_erasable`. An orchestrator's own view proves no absence, so
`DrainConfirmations` runs that check in the background while a page is open.

**Cost:** The label appears a second or two later. An open page repeats the check, with its scans, every minute, or
every 5 s while it fails.

**Test:** `test_drain_has_not_ended_while_its_rack_has_the_only_complete_running_copy` in
tests/integration/test_dashboard.py, in Chromium.
