# A rack's API drain disappears when a rebooted node returns under a new orchestrator

**Status:** open.

**Found by:** model-run testing of the fixes in 0.4.0.

**Promise:** API-3 (drains outlast the orchestrator, unless all their nodes are dead), ORC-1. The fix of K25 is
incomplete. docs/api.md says that the stored drain ends when "a node answers under that name".

**Trigger:** `PUT drains/rack/r0` while n4, one of the rack's two nodes, reboots. The orchestrator is replaced, and
still reports `draining`. n4 returns while the drain is in progress.

**Expected:** n4 gets the drain's intent, and the state becomes `drained`.

**Actual:** The state of the whole rack's drain becomes `none`. n4 is not cordoned, and got a role in five of six new
volumes in the first run.

**Cause:** `Reconciler::run_scan` calls `remove_draining_peers` (src/orchestrator/draining_peers.cpp), which deletes the
stored drain of a node that answers again, without storing `is_draining` on that node. Only the task of the original
`PUT` does that.

**Repetitions:** 3 of 3 runs of `returning_node_ends_api_drain.py` at commit a82759c. It also shows at 53698ab (1 run).
It needs root and `fleet_harness.py`.

**Control:** With `--control`, the first orchestrator keeps running: 2 of 2 runs passed.

**Suggested fix (untested):** Store the node's id with its name. If that id answers, set its intent before the stored
drain is removed.

**Fix:** None yet.

**Test:** tests/known_bugs/scripts/returning_node_ends_api_drain.py, an expected failure.
