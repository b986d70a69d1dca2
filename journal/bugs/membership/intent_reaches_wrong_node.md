# A drain or an uncordon changed whichever node had the address

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** A drain of a removed node emptied its replacement.

**Cause:** The request named no receiver.

**Fix:** It lists the selected names, and any other node refuses it.

**Cost:** An appended field, which nodes up to 0.3.0 ignore.

**Test:** `test_intent_does_not_change_the_node_that_took_over_an_address` in tests/integration/test_cluster_files.py.
