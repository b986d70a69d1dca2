# Any unreachable node blocks a restore that meets a lost sector of old data

**Status:** fixed in 0.5.0, for data whose generation was still in the history when a node of that version became its owner.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** Both copies have lost a snapshot's sector that was written more than 32 generations ago, and a node that
never had a role is down. The disk refuses I/O until that node answers or is retired.

**Cause:** The history no longer names every former copy that may hold the sector, so each node may be one.

**Fix:** Every 16 generations, the owner adds the copies of the history to a key of the volume. A field of the configuration would exclude version 0.4. The key names
the last generation that it covers, so a gap is noticed, and any node then counts as before.

**Failed attempts:** The [sector's stamp](unrelated_node_blocks_recent_restore.md) excludes nodes only within the
history. Ignoring the others would give up a sector that one of them still holds. Keeping generation 1 and each former
copy's last generation in the history passed the script, but is unsafe. Version 0.3.0 can also keep generation 1 while it
removes a former copy, so that entry does not prove the list complete. An oldest entry that never changes would also stop
the expiry of tombstones under frequent generations.

**Cost:** A read at each activation from generation 17 on, and a mutation in every sixteenth.

**Test:** `RestoreOfOldSector`.
