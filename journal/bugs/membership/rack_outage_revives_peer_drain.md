# One rack's outage hid a stored drain, and its return revived the drain after an uncordon

**Status:** fixed.

**Found by:** model-run testing of drains.

**Symptom:** During the outage the drain's state was `none`. `fhv node uncordon` exited 0, and the node was drained again
when the rack returned.

**Cause:** All three holders could be in one rack, and no cancellation was stored for a node without a visible drain. A
cancellation was also evicted by 64 later ones.

**Fix:** Every node stores the drain. A cancellation is always stored, in every rack and on the node itself, which never
evicts it.

**Failed attempts:** None.

**Cost:** About one durable write per rack for each uncordon.

**Test:** `StaysVisibleDuringAnOutageOfThreeNodesAndEndsWithoutThem` and the two `Cancellation` tests in
tests/unit/orchestrator/peer_drain_test.cpp.
