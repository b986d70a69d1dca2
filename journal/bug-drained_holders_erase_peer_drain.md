# Draining the holders of a dead node's drain erases that drain

**Status:** open.

**Found by:** model-run testing of drains.

**Promise:** API-3 (drains outlast, unless all their nodes are dead), OPS-4 (after exit 0 the nodes can be erased), and docs/api.md:
"Three other nodes store the drain of a dead one, until it is cancelled".

**Trigger:** `PUT drains/rack/r4` while one of its two nodes is down reaches `drained`. Then `fhv drain --rack r0` exits 0, and its
three nodes are erased and removed. The dead node returns with its disk. One orchestrator runs throughout.

**Effect:** The state of r4 changes from `drained` to `none`, and the returned node gets roles of new volumes (7 or 8 of 8).

**Cause:** `store_drains` (src/orchestrator/draining_peers.cpp) chooses the first three hosts once. `reconcile_draining_peers` skips a
requested drain whose node is unresponsive, so it never replaces a holder that is drained, erased or retired. `prepare_erasure`
does not copy `draining_peers` either.

**Frequency:** 2 of 2 at 98ef367. **Control** (the second drained rack has no holder): passes.

**Test:** tests/known_bugs/scripts/drained_holders_erase_peer_drain.py, an expected failure.
