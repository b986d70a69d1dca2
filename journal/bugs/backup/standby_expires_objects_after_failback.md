# After a return to the primary, the standby's lifecycle rules kept running

**Status:** fixed.

**Found by:** a model-run test of backups, with the programs as separate processes.

**Symptom:** The standby deleted objects that the primary had, and every later pass failed with `differs from snapshot`.

**Cause:** Only an import pauses the rules, and a pass imported nothing into a standby with equal content.

**Fix:** A pass renews a base that it has not made itself, so the first pass in either direction imports into every volume. That also gives an idle
volume a base that outlasts the deletion of the return's snapshots. See [the decision](../../decisions/backup-convergence.md) for idle buckets.

**Cost:** One empty increment per idle volume when the direction changes, and one read of the settings per increment of a bucket.

**Test:** `test_rules_run_only_at_the_primary_after_a_return` and `test_idle_volume_keeps_a_base_without_the_snapshots_of_the_return` in `tests/integration/test_standby_convergence.py`.
