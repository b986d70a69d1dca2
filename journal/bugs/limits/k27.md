# Partitioned shards can double a rate limit

**Status:** open. The [debt that ended with each generation](generation_clears_limit_debt.md) is fixed.

**Found by:** a review of the code.

**Symptom:** Shards that cannot reach their root use their shares while the others use the whole limit. A disk with two of
its three shards cut off from the root wrote 1.7 times its limit.

**Cause:** The root cannot tell a partitioned shard from an idle one.

**Fix:** Partial. After a failed report, a shard reports through the root's mirror or witness. With only the link to the
root's owner cut, a simulated disk now stays within 5% of its limit, instead of 94% above it. Without any path, the root
would have to reserve the share of every silent shard: idle shards would have to report for ever, or a busy one would lose
the whole limit that it gets today. That was not built.

**Cost:** While no member answers, each retry of a report takes up to 1 s longer. No request waits for it.

**Test:** `LimitedDisk.ShardsReportThroughAnotherMemberOfTheRoot`. `test_open_bugs.py` in `tests/known_bugs` shows the rest.
