# One request with a tenant's token ended the orchestrator

**Status:** fixed.

**Found by:** model-run testing of access control.

**Symptom:** A body of 65,520 nested arrays, under the limit of 128 KiB, overflowed the stack. The tenant could be suspended.

**Cause:** Five places parsed JSON without a depth limit, and `ordered_json` copies an object's values recursively when it grows.

**Fix:** `check_json_object` runs the library's iterative event parser first, and stops at 8 levels, 1,024 keys in an object or a repeated
key. The API, `volume create --from`, `key import`, stream headers, S3 policies, device identifiers and the local cluster's settings all use it.
An API error's message is cut after 2 KiB.

**Cost:** Each text is parsed twice. A body with a repeated key, of which the last value used to win, gets 400.

**Test:** `test_api_input_limits.py`, `JsonInput.AcceptsOnlyAnObjectWithinTheLimits`.
