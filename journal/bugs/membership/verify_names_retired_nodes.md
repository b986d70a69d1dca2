# `fhv verify` failed while three empty nodes were dead or retired

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** It exited 1 with "volumes may exist on the unreachable nodes". The list of NBD exports, and the visits of all
buckets for keys and expiry, use the same check.

**Cause:** `scan_all_volumes` only counted the unresponsive nodes.

**Fix:** It succeeds if the name index shows that every volume was reported.

**Failed attempts:** None.

**Cost:** None.

**Test:** tests/integration/test_verify_coverage.py.
