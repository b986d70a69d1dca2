# The API reported a drain that a command had ended

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** After `fhv drain --cancel` or `node uncordon`, `GET` still replied `draining` or `drained` whenever all the
nodes were unresponsive.

**Cause:** Only `DELETE` removed the orchestrator's own entry for a requested drain.

**Fix:** Other nodes store each cancellation, which overrides that entry and ends its task. The entry also ends once one
of its nodes answers without the intent, as after a disk replacement.

**Failed attempts:** None.

**Cost:** `node uncordon` queries all nodes first, for up to 2.5 s. The orchestrator queries the nodes of a finished
drain once a second.

**Test:** `test_drain_is_not_reported_after_*` in tests/integration/test_api_drains.py.
