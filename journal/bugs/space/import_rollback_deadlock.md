# The rollback of an increment waited for the space that the import held

**Status:** fixed.

**Found by:** model-run testing of backups and snapshots.

**Symptom:** The import exited 3, the disk refused all I/O, and both nodes stayed full.

**Cause:** A restore proceeded in address order, so a write that allocates preceded the punches that would make room.

**Fix:** After `no_space`, the restore first applies all its remaining punches and deletions. They are idempotent, so the
replicated cursor stays as it is. An import whose rollback is blocked exits 1 and says so.

**Cost:** One further listing of the changes in that case.

**Test:** `BlockedRestore.LaterDataIsFreedForTheDataOfEarlierAddresses`.
