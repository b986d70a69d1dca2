# The deletion of a disk that has lost all three members reserves no name

**Status:** fixed.

**Found by:** model-run testing of NBD and the operator's tools.

**Symptom:** A disk's owner, mirror and witness were retired and erased. After its deletion, its TCP client overwrote an
acknowledged write of the next disk of that name.

**Cause:** Only the name index lists such a disk, and `release_lost_name` deleted that entry without a reservation.

**Fix:** It reserves the name first. `attachment reset` now also ends a reservation while a tree or a bucket has the name,
where it exited 2.

**Failed attempts:** None.

**Cost:** An entry has no kind. The deletion of any such entry, other than a tenant's bucket or key volume, therefore reserves the name,
which affects only the creation of a disk.

**Test:** `DeadHost.DiskGetsTheNameOfAnErasedVolumeAfterItsDeletionAndAReset`,
`WriterRecordTest.DeletionOfADiskThatOnlyTheNameIndexListsReservesItsName` and
`WriterRecordTest.ResetReleasesAReservedNameThatABucketHas`.
