# A refused `attachment take` had fenced the holder

**Status:** fixed.

**Found by:** model-run testing of ownership.

**Symptom:** With one shard detached, `take` and `release` exited 3 after the root had changed.

**Cause:** The shard's refusal was returned unchanged.

**Fix:** Every failure after the root's change is `unknown`, and asks for a repeat.

**Cost:** None.

**Test:** `test_takeover_that_misses_a_shard_fails` in `tests/integration/test_partial_effects.py`.
