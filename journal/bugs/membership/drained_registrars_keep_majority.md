# Separate drains left the name index on the drained nodes

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** After three of six nodes were drained one by one and erased, no volume could be created.

**Cause:** `release_registrars` counted registrars that were already drained towards the remaining quorum. The API did
not check the registrars at all.

**Fix:** No draining node counts, and `check_erasable` makes the same check for the API and the dashboard. A bare majority still
let another rack's outage block creations, so a drain also rebuilds the index if only that keeps a majority outside each rack. That rebuild
may fail without failing the drain, since a failing rack would otherwise block the drain of another.

**Cost:** A drain rebuilds the index somewhat more often.

**Test:** `SeparateDrainsLeaveAMajorityOfTheRegistrars*` and `NodesAreNotDrainedWhileTheyAreAMajorityOfTheRegistrars` in
tests/unit/orchestrator/erasure_test.cpp.
