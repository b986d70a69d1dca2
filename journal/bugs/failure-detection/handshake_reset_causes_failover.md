# A reset during a handshake caused a failover

**Status:** fixed.

**Found by:** `node_test`, once other changes had shifted its random numbers.

**Symptom:** A healthy mirror was replaced, after one of 13,000 probes on a congested link.

**Cause:** A connection that is reset before it is established fails like a refused one, which counted as a failure at
once.

**Fix:** A probe, and the prepare to the other copy, are repeated once after such a failure.

**Cost:** One more refused connection before a failover.

**Test:** `PeerMonitorTest.DelayedConnectionsCauseNoFailover`.
