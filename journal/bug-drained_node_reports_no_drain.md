# A drained node's state becomes `none` when it is switched off

**Status:** open.

**Found by:** model-run testing of drains.

**Promise:** docs/api.md: the state of an uncancelled drain. Minor: API-3 exempts dead nodes, but only after an orchestrator's loss.

**Trigger:** `PUT drains/node/n5` while n5 is down. n5 returns, is cordoned, and is switched off at `drained`. One orchestrator runs
throughout.

**Effect:** `GET` replies `none`.

**Cause:** `run_drain` (src/orchestrator/api_drains.cpp) sets `has_ended` when the node answers before `transfer_drain` has cordoned it.
`reconcile_draining_peers` then supersedes the peers' record, so only the stopped node stores the drain.

**Frequency:** 3 of 3 at 98ef367. **Control** (n5 is running at the request): `drained`.

**Test:** tests/known_bugs/scripts/drained_node_reports_no_drain.py, an expected failure.
