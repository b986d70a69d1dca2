# Overload causes false failovers, and connection attempts have no backoff

**Status:** open.

**Found by:** the measurements at scale ([scale-measurements.md](scale-measurements.md)).

**Symptom:** A gateway whose packets to six nodes are dropped made 96, 108 and 96 connection attempts in three
consecutive intervals of 16 s. On a saturated link, such attempts sustain the congestion. The false failovers need an
overloaded node. A large drain [caused that by itself](bug-witness_changes_stall_nodes.md), which is fixed.

**Cause:** A `ClientConnection` gives up after 4 s, and the next call starts a new one at once. Failure detection uses
fixed timeouts, so it cannot tell an overloaded node from a failed one.

**Fix:** None was attempted for the rest. A backoff would delay the return of I/O after every partition, and longer timeouts every
real failover. A false failover loses no write.

**Cost:** None.

**Test:** `k28.py` in `tests/known_bugs` shows the constant rate of attempts.
