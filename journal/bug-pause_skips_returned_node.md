# A pause exits 0 but skips a node that has returned

**Status:** open.

**Found by:** model-run testing of drains.

**Promise:** OPS-7: `--pause` controls a drain, or exits 1.

**Trigger:** A rack is drained through the API while n4 is down. n4 returns while no orchestrator runs, and has a copy.
`fhv drain --rack r0 --pause` exits 0 with every node answering. An orchestrator starts.

**Effect:** It moves the copy off n4 during the pause.

**Cause:** `change_drain_settings` (src/orchestrator/drain_control.cpp) silently omits a node that answers without `is_draining`, although
peers store its drain. `transfer_drain` then stores the original request, which has no pause and the original rate limit.

**Frequency:** 2 of 2 at 98ef367. **Control** (n4 returns under the first orchestrator, and so gets no copy): passes.

**Test:** tests/known_bugs/scripts/pause_skips_returned_node.py, an expected failure.
