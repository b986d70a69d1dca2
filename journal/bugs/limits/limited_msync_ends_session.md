# One msync under an IOPS limit ended a healthy mount's session

**Status:** fixed.

**Found by:** model-run testing of file trees.

**Symptom:** An `msync` of 12,000 scattered pages under 200 IOPS fenced its mount after 30 s. Another mount got its lock, and half of the stores were lost.

**Cause:** The writebacks took all 4,096 request slots, and the renewal waited for one. `RenewBlob` and unlocks shared them in the same way.

**Fix:** Each `RequestClass` has its own share of the slots. See [the decision](../../decisions/mount-renewals.md).

**Cost:** A client has 3,584 data mutations in flight per volume instead of 4,096.

**Test:** `MountRequestTest.LimitedWritesLeaveSlotsForRenewalsReleasesAndUnlocks` and `LimitedPutsLeaveSlotsForTheRenewalOfABlob`.
