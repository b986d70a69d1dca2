# A resumed restart ignored `--by-host`

**Status:** fixed.

**Found by:** model-run testing of the operator's commands, on real processes.

**Symptom:** After a failure in a rack, `node restart --by-host` restarted all its hosts at once.

**Cause:** The hosts that restart together were those of the maintenance, which an earlier command had begun.

**Fix:** Within one maintenance, the commands run rack by rack, or host by host with `--by-host`.

**Test:** `test_resumed_restart_goes_host_by_host`.
