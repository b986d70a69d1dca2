# Maintenance never ended if no node could become the mirror

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** On three hosts with a cordoned or full witness, `fhv node maintenance` waited without a cause.

**Cause:** The node retries its failover and only logs the refusal.

**Fix:** If a generation has been pending for 10 s, the command repeats the node's request and reports a refusal, with the
remedies. That covers every reason without a second copy of the nodes' placement rules.

**Failed attempts:** None.

**Cost:** The node stays in maintenance after that error, until `--end`.

**Test:** `test_maintenance_without_a_new_mirror_fails_with_a_remedy_that_works` in tests/integration/test_maintenance.py.
