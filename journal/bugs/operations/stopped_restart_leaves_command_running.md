# The command of a stopped restart kept running

**Status:** fixed.

**Found by:** model-run testing of the operator's commands, on real processes.

**Symptom:** A `--command` hung beyond `--timeout`, and stopped its node during the repetition, beside another rack. I/O stopped for 15 s.

**Cause:** A timeout, like the end of the process, abandoned the child.

**Fix:** A [watchdog process](../../decisions/rolling-restart.md#killing-the-command) kills the command and its descendants.

**Test:** `test_command_does_not_outlast_its_restart`.
