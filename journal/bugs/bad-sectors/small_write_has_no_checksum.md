# A move spread the altered bytes of a small or replayed write

**Status:** fixed for what 0.6 writes.

**Found by:** a model's reading of the limits of [part checksums](../../decisions/part-checksums.md).

**Symptom:** One byte of a write of 1, 512 or 4,096 bytes changed on the leaving copy under a valid frame checksum. The new copy kept that byte.

**Cause:** Writes below 8 KiB had no checksum. Neither had a write that a restart replayed, since checksums were only in memory until the next checkpoint.

**Fix:** Every write is hashed before the log copies it, and its record [stores the checksums](../../decisions/small-write-checksums.md).

**Cost:** 0.55% of the nodes' CPU time for writes of 4 KiB, and 4 bytes for each in the index.

**Test:** `StoredChecksum.SmallWritesThatChangedOnTheSourceAreTakenFromTheOtherCopy` and `OutlastsAReplayAndACheckpointOfTheTail`.
