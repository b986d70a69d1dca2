# Any unreachable node blocks a restore that meets a lost sector of old data

**Status:** open.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** Both copies have lost a snapshot's sector that was written more than 32 generations ago, and a node that
never had a role is down. The disk refuses I/O until that node answers or is retired.

**Cause:** The history no longer names every former copy that may hold the sector, so each node may be one.

**Fix:** None. It needs a list of former copies in the configuration, which earlier versions cannot decode and existing
volumes lack.

**Failed attempts:** The [sector's stamp](bug-unrelated_node_blocks_recent_restore.md) excludes nodes only within the
history. Ignoring the others would give up a sector that one of them still holds. Keeping generation 1 and each former
copy's last generation in the history passed the script, but is unsafe. Version 0.3.0 can also keep generation 1 while it
removes a former copy, so that entry does not prove the list complete. An oldest entry that never changes would also stop
the expiry of tombstones under frequent generations.

**Cost:** None.

**Test:** `unrelated_node_blocks_restore.py` in `tests/known_bugs`.
