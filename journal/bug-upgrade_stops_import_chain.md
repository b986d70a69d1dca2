# After the upgrade, a replica refuses its next incremental import

**Status:** open.

**Found by:** model-run testing of the fixes in 0.4.0.

**Promises:** UPG-1, UPG-3. The error is visible, and nothing is lost.

**Trigger:** No fault. A replica has received an incremental import under 53698ab. The cluster is upgraded.

**Actual:** The next import exits 3 with "an NBD client wrote volume 'replica' under a release before 0.4", although no
NBD client ever opened it. Each such replication job fails until `attachment reset`. docs/block.md states the rule for
written disks, but neither CHANGELOG.md nor docs/backup.md mentions `attachment reset`.

**Cause:** By reading. The old import leaves an attachment record, which decodes with `are_writers_recorded` false
(`decode_attachment`, src/volume/block/executor.cpp).

**Repeated:** 2 of 2 runs. Control (one release): imported. A replica with only a full import is not affected.

**At 53698ab:** Does not show; this is a new refusal.

**Suggested fix (untested):** Add the step to the upgrade notes, and name imports in the message.

**Fix:** None yet.

**Test:** tests/known_bugs/scripts/upgrade_stops_import_chain.py, an expected failure.
