# A relayed NFS WRITE ran twice

**Status:** fixed.

**Found by:** model-run testing that checked recorded client histories.

**Symptom:** After a partition of a few seconds between a gateway and the owner, an acknowledged WRITE ran again, over a
later one.

**Cause:** The client resent the write through a relay, and kept its epoch because the resend succeeded. The direct
attempt arrived after 4,096 further calls had reused its unordered slot.

**Fix:** `RoutedVolume::execute` raises the epoch after every attempt with an unknown outcome, so the resend fences that
attempt.

**Cost:** The client's other requests that still wait at the owner are refused once, and resent.

**Test:** `ResendTest.DelayedAttemptIsFencedAfterItsUnorderedSlotWasReused`.
