# A retirement ignored unresponsive nodes that its inventory lacked

**Status:** fixed.

**Found by:** model-run testing of membership changes.

**Symptom:** `node retire` with an old cluster.toml let an outdated copy serve beside the real owner, which was cut off.

**Cause:** The scan compared its inventory with three random nodes only, and dropped a discovered node that did not answer.

**Fix:** A scan keeps such nodes. One that proves absence reads the inventory of every node that answers
(src/fleet/completeness.h).

**Cost:** One more request per node in those scans. A removed node counts as unreachable until no node's file lists it.

**Test:** `RetirementEvidence.UnresponsiveUnlistedNodesAreMissed`. Also tests/unit/fleet/completeness_test.cpp.
