# A repeated creation paused for over a minute

**Status:** fixed.

**Found by:** the [run with 4,000 nodes](../../decisions/full-size-run.md), where a command had created all but 41 of 11,134 volumes, and then seemed to hang.

**Symptom:** `fhv volume create --from` did nothing for up to twice the time that it had already run, if a killed creator had left a claim of one name.

**Cause:** Racing creators wait a random time of up to two attempts, so that one's attempt fits between the others'. That time was the whole batch's, which needs several scans of
11 s at that size. It also applied to names that the command had never claimed.

**Fix:** The pause is scaled by the share of the batch that was claimed and must be repeated.

**Test:** `SampledCreation.LargeBatchDoesNotPauseForTheClaimOfAKilledCreator`.
