# A limit's debt ends with each generation, and partitioned shards can double the limit

**Status:** open.

**Found by:** a review of the code.

**Symptom:** After a move or a failover, a volume may run one request early. Shards that cannot reach their root use
their shares while the others use the whole limit. A debt of 8 s ended with a swap after 0.1 s, and a disk with two of
its three shards cut off from the root wrote 1.7 times its limit.

**Cause:** The token bucket is in the memory of one generation's pipeline. The root cannot tell a partitioned shard from
an idle one.

**Fix:** None was attempted. The first needs the debt in the handoff's messages, and the second needs every shard to
report while it is idle.

**Cost:** None.

**Test:** `k27.py` in `tests/known_bugs` shows both.
