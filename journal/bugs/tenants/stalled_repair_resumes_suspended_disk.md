# A stalled orchestrator resumed a suspended disk

**Status:** fixed.

**Found by:** a test of the tenants' quotas and suspensions with real processes.

**Symptom:** After a partial resumption, `tenant suspend` exited 0, and an orchestrator that had been paused during its scan then resumed a
disk. No release had this bug.

**Cause:** The repair was fenced by the disk's generation, but the command skipped a volume that was still suspended, so that generation
stayed current.

**Fix:** An orchestrator only suspends. That alone would let a stalled one suspend a disk for good after `tenant resume`, so a command that
has anything to change also updates the volumes that have its state already, and a follower reads the key volume again after its scan.

**Cost:** As in 0.5, the operator repeats a partial resumption. A resumption takes one more scan, and the repetition of a partial command
gives every volume a new generation.

**Test:** `TenantAccountTest.SuspensionFencesAFollowerOnVolumesThatAreStillSuspended`, `DelayedRepairUndoesNoLaterResumption` and
`RepairResumesNoVolume`.
