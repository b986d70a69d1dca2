# A new orchestrator never cordons a drained node through a peer

**Status:** open.

**Found by:** model-run testing of drains.

**Promise:** ORC-1, OPS-8, API-3 (a new orchestrator adopts and finishes a drain). docs/api.md: `PUT` replies "202 once the nodes are cordoned".

**Trigger:** The orchestrator cannot reach n4, but its peers can. `PUT drains/rack/r0`, and a restart of the orchestrator during the moves.

**Effect:** The state stays `draining` with nothing pending (observed for 75 s; `obstacle` names n4). n4 stays uncordoned and gets new volumes.

**Cause:** Only `drain_nodes` calls `store_through_peers`, and only after its last move. `reconcile_draining_peers` skips a node
without a status.

**Frequency:** 2 of 2 at 98ef367. **Control** (no restart): `drained` after 22 s.

**Test:** tests/known_bugs/scripts/successor_never_relays_cordon.py, an expected failure.
