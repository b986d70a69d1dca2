# A failed `take` for the current holder blocked the whole disk

**Status:** fixed.

**Found by:** model-run testing of ownership.

**Symptom:** While one shard was down, the holder's new connections could write no other.

**Cause:** Every takeover made later writers reach all shards first, even if it fenced nobody.

**Fix:** Only a change of the holders does. The command itself still reaches every shard.

**Cost:** None.

**Test:** `test_failed_take_for_the_current_holder_does_not_block_it` in `tests/integration/test_partial_effects.py`.
