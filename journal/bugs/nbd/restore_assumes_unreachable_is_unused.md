# A failed lease query counted as no client

**Status:** fixed.

**Found by:** model-run testing of partitions.

**Symptom:** An operator who reached only the witness restored a disk under a healthy client. A deletion without
`--force` likewise missed the snapshots of a lost volume.

**Cause:** `query_user` returned no user for every error.

**Fix:** Restores, imports and both deletions need the answer of an attached or detached owner, whose copy is complete.
The check reports an unresponsive owner, and follows the failover.

**Cost:** A disk or a tree that does not serve, other than a detached one, is deleted only with `--force`.

**Test:** `UsageTest.FailedQueryIsNoEvidence` and `LostVolumeWithSnapshotsIsDeletedOnlyByForce`.
