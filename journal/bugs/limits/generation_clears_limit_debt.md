# Each generation cleared a rate limit's debt

**Status:** fixed.

**Found by:** a review of the code, as part of [k27](k27.md).

**Symptom:** A debt of 8 s ended with a swap after 0.1 s.

**Cause:** The token bucket was only in the memory of one generation's pipeline.

**Fix:** The owner sends the debt with each replication and confirmation. The next owner starts with the larger of its
own and its mirror's. A change of the limits, or a restart of both copies, still clears it.

**Failed attempts:** None.

**Cost:** One appended field in three messages.

**Test:** `RequestClassTest.DebtOutlastsASwapAMoveAndAFailover` and `RequestClassTest.DebtOfAReadOutlastsAMove`.
