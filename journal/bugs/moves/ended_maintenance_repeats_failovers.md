# A waiting maintenance command forced failovers after `--end`

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** After another command ran `--end`, `fhv node maintenance` kept waiting, and forced a failover every 15 s.

**Cause:** `set_maintenance` never read the intent again.

**Fix:** It fails once a scan shows the reverse intent, also for a waiting `--end`.

**Failed attempts:** None.

**Cost:** None. An `--end` between a scan and its request can still cause one planned failover.

**Test:** `test_waiting_maintenance_fails_once_another_command_ends_it` in tests/integration/test_maintenance.py.
