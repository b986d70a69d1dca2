# The dashboard's command to retire a dead node was refused

**Status:** fixed.

**Found by:** model-run review of the dashboard.

**Symptom:** The notice for a node that is down gave `fhv node retire NAME`, and did not say to switch the node off.

**Cause:** The text predates `--powered-off`, which the retirement of a copy needs.

**Fix:** It gives both steps.

**Failed attempts:** None.

**Cost:** None.

**Test:** `test_notice_of_a_dead_copy_gives_the_steps_that_retire_it` in tests/integration/test_dashboard.py.
