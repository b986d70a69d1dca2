# An interrupted suspension left disks serving

**Status:** fixed.

**Found by:** reading the code of the operator's tools.

**Symptom:** After a killed or failed `tenant suspend`, `tenant show` said suspended while disks served.

**Cause:** The key volume changes first, only it was reported, and nothing continued the change. Following a key volume that a scan
had not found would also have resumed every volume.

**Fix:** A tenant is reported as suspended only if each volume is. An orchestrator suspends the volumes of a key volume that it knows to be suspended.
Its updates name the generation that it scanned. The first version retried them, so a delayed one undid a later suspension.

**Cost:** One pass over the volumes per scan.

**Test:** `test_orchestrator_completes_a_partial_suspension`, `TenantAccountTest.DelayedRepairUndoesNoLaterSuspension`.
