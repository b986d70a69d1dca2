# A slow clock at a bucket's creation postponed its retentions and rules for years

**Status:** fixed.

**Found by:** model-run testing with a wall clock that was 40 days slow.

**Symptom:** An ended compliance retention still refused the deletion, and due rules did nothing. The error shrank by 1% of the elapsed
time.

**Cause:** The volume's clock started at its first owner's wall clock, and only a fast start was corrected.

**Fix:** A bucket's clock starts no earlier than its creator's, and a range shard without keys takes the retention clock of its donor
([design](../../decisions/period-starts.md)).

**Cost:** One field of the state record. A root still starts slow if its creator and its owner are both slow, and one that 0.5 has started
slow stays so.

**Test:** `SlowFirstOwnerExtendsNoRetention` in `tests/unit/bucket/period_start_test.cpp`, and
`SpareShardWithASlowClockTakesThatOfItsDonor` in `split_test.cpp`.
