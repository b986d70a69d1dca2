# Two seconds of a slow owner's clock expired new objects

**Status:** fixed.

**Found by:** model-run testing with a wall clock that was 40 days slow.

**Symptom:** At the next midnight, rules of 30 days deleted the object put, the version replaced and the upload begun in those seconds. A
slow gateway also shortened a default retention, and set the retention clock back for years.

**Cause:** Three clocks ended a period, but one started it.

**Fix:** An age starts at the later of the owner's clock and the retention clock, and a default retention at the median of the three
([design](../../decisions/period-starts.md)).

**Cost:** One field of an upload, and one of the state record. `LastModified` still follows the owner's clock.

**Test:** `SlowOwner` and `WrongSenderChangesNeitherADefaultRetentionNorTheClock` in `tests/unit/bucket/period_start_test.cpp`.
