# A second old disk ended the stop that the first had caused

**Status:** fixed.

**Found by:** model-run testing of restored disks, on real processes.

**Symptom:** The witness is down during the last writes. Both copies start from Monday's images, and the volume stops. With Tuesday's
images, which are old too, it resumed by itself and served Tuesday's data.

**Cause:** The loss of an unknown number of mutations was stored as one mutation beyond the disks' last. Any disk with one later
mutation supplied it.

**Fix:** The stopped configuration [records the log positions that the disks lack](../../decisions/unknown-loss.md), and only a disk
that holds them ends the stop.

**Cost:** An appended field in stopped configurations and in the boot history. A stop that 0.5 stored, or that was chosen with a member
of 0.5, has no positions, and ends only by `accept-loss`. That keeps whatever the returned disk holds.

**Test:** `ExchangedDisks.OnlyACurrentDiskEndsTheStop` and `StopWithoutALossRecordEndsOnlyByAnAcceptance`; the model's switch
`loss_is_one_write`; the simulator's counter `exchanges_of_old_disks`.
