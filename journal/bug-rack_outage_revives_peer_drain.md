# One rack's outage hides a stored drain, and its return revives the drain after an uncordon

**Status:** open.

**Found by:** model-run testing of drains.

**Promise:** OPS-7, and docs/api.md: the drain is stored "until it is cancelled, also by ... `fhv node uncordon`".

**Trigger:** The inventory lists nodes rack by rack. A dead node of r2 is drained through the API. Rack r0 fails, and the node returns.
`fhv node uncordon n8` exits 0. Rack r0 returns.

**Effect:** During the outage `GET` says `none`, `DELETE` gets 409, and the node is active. A second after r0's return, the orchestrator
cordons and drains the node again.

**Cause:** `store_drains` takes the first three hosts in inventory order, whatever their racks. `remove_draining_peers` stores no
cancellation for a node that answers without a drain, although unresponsive nodes may hold one.

**Frequency:** 3 of 3 at 98ef367. **Control** (r1 fails instead): passes.

**Test:** tests/known_bugs/scripts/rack_outage_revives_peer_drain.py, an expected failure.
