# A fast owner postponed the expiration of what it stored

**Status:** fixed.

**Found by:** a model-run review of [the start of ages](../../decisions/period-starts.md).

**Symptom:** With a clock that was 40 days fast, an object, a replaced version and an upload expired 40 days late.

**Cause:** An age started at the later of the owner's clock and the retention clock.

**Fix:** An owner's clock that is over a minute ahead of both the retention clock and the sender's does not count. The age still starts no earlier than the retention clock (R39).

**Cost:** None.

**Test:** `PeriodStart.FastOwnerPostponesNoExpiration`.
