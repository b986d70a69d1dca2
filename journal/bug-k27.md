# Partitioned shards can double a rate limit

**Status:** open. The [debt that ended with each generation](bug-generation_clears_limit_debt.md) is fixed.

**Found by:** a review of the code.

**Symptom:** Shards that cannot reach their root use their shares while the others use the whole limit. A disk with two of
its three shards cut off from the root wrote 1.7 times its limit.

**Cause:** The root cannot tell a partitioned shard from an idle one.

**Fix:** None was attempted. It needs every shard to report while it is idle.

**Cost:** None.

**Test:** `k27.py` in `tests/known_bugs`.
