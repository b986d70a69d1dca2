# `FhvChecksumMismatch` missed damage after a restart

**Status:** fixed.

**Found by:** model-run testing of the manual's recipes and the package with stock clients.

**Symptom:** The alert did not fire if a restarted node's counter reached the value that it had an hour earlier.

**Cause:** The rule compared counters across a reset. A restart between two scrapes leaves no trace in them.

**Fix:** A node exports `fhv_node_start_time_seconds`, and any positive counter fires unless that gauge shows the same
process an hour earlier. The original script supplies no such gauge, and passes because its absence proves nothing.

**Cost:** A node of 0.3.0 with earlier damage alerts until it is upgraded.

**Test:** The second case of tests/integration/alerts_test.yml.
