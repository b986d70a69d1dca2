# A restore gave up a sector that a quarantined or unmounted copy still had

**Status:** fixed.

**Found by:** a review of `require_no_former_copy`.

**Symptom:** Both copies had lost a sector of a snapshot. The restore wrote it as lost, although a former copy had it.

**Cause:** A node with only a quarantined copy reported no data, also to a drain. A node that ran on an empty mount point
answered for the disk that was not mounted.

**Fix:** `has_data` includes quarantined copies. The restore also waits while the configuration lists a disk under the
former copy's name that neither answers nor is retired. Once no volume lists that disk, the node counts as erased, as it does
for `node retire`.

**Failed attempts:** Waiting for every former copy without a record was rejected unbuilt: the history has no ids, so a node that
was drained, erased and added again would block the restore, and cannot be retired.

**Cost:** None.

**Test:** `BlockedRestore.WaitsForTheSectorOfAQuarantinedCopy` and `WaitsForTheSectorOfAFormerCopyWhoseDiskIsNotMounted`.
