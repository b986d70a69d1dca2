# Overload caused false failovers, and connection attempts had no backoff

**Status:** fixed.

**Found by:** the measurements at scale ([scale-measurements.md](../../decisions/scale-measurements.md)).

**Symptom:** 60 nodes with 4,500 volumes that were starved of CPU for 40 s made 4,724 generations. A gateway whose packets to six
nodes were dropped made 96, 108 and 96 connection attempts in three consecutive intervals of 16 s.

**Cause:** One observer decided by fixed timeouts, and the echoes, syncs and streams that it timed all waited for the overloaded
event loop. A `ClientConnection` gave up after 4 s, and the next call started a new one at once.

**Fix:** A thread answers echoes, the witness confirms a silence, and the other limits allow for a node that waits for a CPU
([failure-detection.md](../../decisions/failure-detection.md#a-starved-fleet)). A closed connection [costs no generation](../../decisions/stream-resumption.md).
Connection attempts back off. The same runs make no generation, and 42, 24 and 24 attempts.

**Cost:** A node that answers echoes but little else is replaced only after 20 s.

**Test:** `PeerMonitorTest`, `StreamResumption`, `LoopWatch`, `Overload.RefusedConnectionsBackOffAcrossDisconnectsAndNeverHideARestart`
and `test_twice_the_capacity_causes_no_failover`.
