# Two rolling restarts stopped two racks

**Status:** fixed.

**Found by:** model-run testing of the operator's commands, on real processes.

**Symptom:** A second `node restart` joined the first one's maintenance, and stopped that rack after the first had gone on to the next. All disks failed.

**Cause:** A maintenance in progress looked like that of an interrupted run.

**Fix:** A restart [holds a lease](../../decisions/rolling-restart.md#one-restart-at-a-time), and kills its command if its maintenance ends.

**Test:** `test_second_restart_waits_for_the_first` and `test_lock_of_a_killed_restart_expires`.
