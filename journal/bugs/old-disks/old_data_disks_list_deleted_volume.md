# Old data disks listed a deleted volume again

**Status:** fixed, unless the position files are reverted too.

**Found by:** a model's reading of the manual's limits.

**Symptom:** The data disks of all members were restored from before a deletion. The volume was listed with lost writes.

**Cause:** Only the data disks recorded the deletion. The argument that no node could know overlooked the disk of the position file.

**Fix:** A node appends each deletion to a file beside its position file, and installs at its start those that its records lack.

**Cost:** 24 bytes on the system disk and about 50 in memory per deletion and member, for good, and one unsynced write on the event loop. An operator who
restores images to recover a deleted volume must remove that file first.

**Test:** `test_old_data_disks_of_all_members_do_not_list_a_deleted_volume`, and `ForgottenBranch.OldDataDisksOfAllMembersKeepADeletion`.
