# A current disk left an unwritten volume stopped

**Status:** fixed.

**Found by:** model-run testing of restored disks, on real processes.

**Symptom:** Two nodes start from old disks, and then get their current ones back. Every volume that was not written since the images
stayed `STOPPED`, and still said "restore a disk".

**Cause:** The stop waited for one mutation beyond the old disks' last, which such a volume never had.

**Fix:** No mutation is invented. The stop [waits for a disk that holds the lost log positions](../../decisions/unknown-loss.md).

**Cost:** See [the other bug of this cause](second_old_disk_hides_lost_writes.md).

**Test:** `ExchangedDisks.CurrentDisksResumeAVolumeThatWasNotWritten`; the model's switch `loss_is_recounted`.
