# `cluster check` missed an invalid file

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** It exited 0 over a node that would fail at its next start.

**Cause:** A node reported only the digests of the last valid contents.

**Fix:** It also reports the error of the last reload.

**Cost:** An appended field.

**Test:** `test_check_reports_a_file_that_a_node_ignores` in tests/integration/test_cluster_files.py.
