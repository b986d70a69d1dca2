# Damage to the last write before a crash passes for a torn tail

**Status:** the store cannot tell them apart, and no wrong answer follows.

**Found by:** a review of the documented limits.

**Symptom:** A copy drops an acknowledged write whose frames were damaged before any later frame was written.

**Cause:** Only a later frame proves that an earlier one was durable. Without one, a damaged write and a torn one leave the same bytes, and the data is gone from that disk in both cases.

**Fix:** None is possible from that disk alone, short of writing all data twice. The node's position file has the end of each sync, so the node sees that its log is too short, and counts as rolled back.
Its volumes then wait for the other copy, which supplies the write.

**Cost:** None.

**Test:** `test_damage_to_the_last_write_before_a_crash_never_returns_older_data`.
