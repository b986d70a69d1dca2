# Draining the holders of a dead node's drain erased that drain

**Status:** fixed.

**Found by:** model-run testing of drains.

**Symptom:** A rack with a dead node was drained. After a second rack was drained and erased, the first one's state changed
from `drained` to `none`, and the returned node got new volumes.

**Cause:** `store_drains` chose three holders once, and nothing replaced them.

**Fix:** Every node stores the drain. Each drain, cancellation and orchestrator copies it to the nodes that lack it.

**Failed attempts:** None.

**Cost:** One durable write on every node per drain of an unresponsive node, and about 50 bytes in every status.

**Test:** `OutlastsTheDrainAndErasureOfEveryOtherNode` in tests/unit/orchestrator/peer_drain_test.cpp.
