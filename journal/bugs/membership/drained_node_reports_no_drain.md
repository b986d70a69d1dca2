# A drained node's state became `none` when it was switched off

**Status:** fixed.

**Found by:** model-run testing of drains.

**Symptom:** A node was down at the `PUT`, returned, and was switched off at `drained`. `GET` then replied `none`.

**Cause:** `run_drain` took the node for uncordoned when it answered before it had received its intent.

**Fix:** It does so only if no other node stores that node's drain.

**Failed attempts:** None.

**Cost:** None.

**Test:** `test_drain_is_reported_after_the_returned_node_is_switched_off` in tests/integration/test_api_drains.py.
