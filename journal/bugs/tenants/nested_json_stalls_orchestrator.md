# One request with a tenant's token blocked the orchestrator for 20 s

**Status:** fixed.

**Found by:** model-run testing of access control.

**Symptom:** A body of 11,900 nested objects kept the event loop busy for 17 to 26 s.

**Cause:** `ordered_json` copied the whole nested value at each level. It also searches keys linearly, so a flat object, or the query of
an anonymous request, cost quadratic time too.

**Fix:** The limits of [nested_json_crashes_orchestrator](nested_json_crashes_orchestrator.md), and at most 64 query parameters.

**Cost:** None.

**Test:** `test_api_input_limits.py`.
