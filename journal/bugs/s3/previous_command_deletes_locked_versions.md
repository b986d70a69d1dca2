# A command of 0.5 deleted a split bucket's compliance-locked versions

**Status:** fixed.

**Found by:** a model's reading of the fix for [forced deletions](compliance_lock_removed.md), and then a test with both releases.

**Symptom:** On nodes of 0.6, `volume delete` of 0.5 exited 0 for a locked bucket whose root was erased or retired. With `--force` it did so for a healthy
split bucket too. `--force` of 0.6 missed the locks that 0.5 had stored in a range shard, once `accept-loss` had removed the root's setting.

**Cause:** For a split bucket, only the command checked. A range shard skipped the search unless it had the setting or a loss of its own.

**Fix:** The [nodes refuse](../../decisions/compliance-deletion.md#commands-of-05) each irreversible step of a caller that has not searched. A range
shard with versions is always searched.

**Cost:** A command of 0.5 cannot delete a split bucket that has object lock, has accepted a loss, or has lost its root. `--force` reads every version in the
range shards of a versioned bucket. A shard's owner scans the fleet when a caller of 0.5 erases it.

**Test:** `tests/compatibility/test_previous_command_deletions.py`, and `LockedFleet.ClosingOfTheEarlierReleaseIsRefused`.
