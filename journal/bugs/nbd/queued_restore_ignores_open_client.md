# A restore that waited for another never checked for clients

**Status:** fixed.

**Found by:** model-run testing of the operator's commands.

**Symptom:** A client opened the disk between two restores, and the second discarded its write.

**Cause:** The check was skipped during any restore, and the owner's refusal was resent until the first had ended.

**Fix:** The restore of another snapshot gets `busy` at once, unless the first is blocked. `Restore` names the restore
that the caller saw, and the owner refuses it if another has begun or ended since.

**Cost:** Restores no longer queue. Two appended fields.

**Test:** `UsageTest.RestoreDoesNotQueueBehindAnother`.
