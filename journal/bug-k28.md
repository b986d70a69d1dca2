# Overload causes false failovers, and connection attempts have no backoff

**Status:** open.

**Found by:** the measurements at scale ([scale-measurements.md](scale-measurements.md)).

**Symptom:** A gateway whose packets to six nodes are dropped made 96, 108 and 96 connection attempts in three
consecutive intervals of 16 s. On a saturated link, such attempts sustain the congestion. The false failovers need an
overloaded node. A large drain [caused that by itself](bug-witness_changes_stall_nodes.md), which is fixed.

**Cause:** A `ClientConnection` gives up after 4 s, and the next call starts a new one at once. Failure detection uses
fixed timeouts, so it cannot tell an overloaded node from a failed one.

**Fix:** Partial. A process runs at most 256 attempts that follow a timeout, so their rate no longer grows with the number
of stalled connections. Fewer connections keep the constant rate, since a backoff would delay the return of I/O after every
partition. An attempt after a failed probe counts as a first one. A node that answers no echo for 1.75 s cannot be told
from a frozen one, so longer timeouts would delay every real failover. A false failover loses no write.

**Cost:** While more than 256 connections of a process keep timing out, a node that returns waits for its turn among them.

**Test:** `DroppedSyn.AttemptsAfterATimeoutShareALimit`. `k28.py` in `tests/known_bugs` shows the constant rate below that limit.
