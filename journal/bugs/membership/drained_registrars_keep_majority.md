# Separate drains left the name index on the drained nodes

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** After three of six nodes were drained one by one and erased, no volume could be created.

**Cause:** `release_registrars` counted registrars that were already drained towards the remaining quorum. The API did
not check the registrars at all.

**Fix:** No draining node counts, and `check_erasable` makes the same check for the API and the dashboard.

**Cost:** A drain rebuilds the index somewhat more often.

**Test:** `SeparateDrainsLeaveAMajorityOfTheRegistrars` and `NodesAreNotDrainedWhileTheyAreAMajorityOfTheRegistrars` in
tests/unit/orchestrator/erasure_test.cpp.
