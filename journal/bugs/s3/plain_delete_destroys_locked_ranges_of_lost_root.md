# `volume delete` destroyed the locked versions of a bucket whose root was lost

**Status:** fixed.

**Found by:** model-run testing of [the fix for compliance locks](compliance_lock_removed.md).

**Symptom:** The three members of a split bucket's root got empty disks. `volume delete` without any option then deleted the range shards,
whose `COMPLIANCE` versions were still readable. There were two more ways: `--force` with a root whose copies are retired and only detached
ranges, and a plain deletion after the root had accepted the loss of its object lock setting.

**Cause:** Only the root's owner checked the locks, and only `--force` searched the ranges, if they served and the root had a record.

**Fix:** Without a root, the command asks every remaining range before it deletes any shard, and refuses if one has object lock or does not
answer. It reads no versions: a range with object lock can take a locked version after any search, and no root is left to close it. The
owner of a split root that has accepted a loss refuses a deletion without `--force`, which searches the ranges. The HTTP API shares this code.
DeleteBucket needs a root that serves and empty ranges, and an orchestrator deletes only the shards of a root that is deleted or has not
adopted them.

**Cost:** A bucket whose root is lost needs `--ignore-compliance-locks` also if its retentions have ended, or if a range is detached,
stopped or owned by a node of 0.5. A command of 0.5 still deletes such shards. If an accepted loss of the root has removed the setting, the
search finds only the retentions that owners since 0.6 have stored.

**Test:** The three tests of `tests/integration/test_s3_compliance_deletion.py` with `ranges` in their names.
