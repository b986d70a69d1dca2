# The repetition of a running clone got a final refusal

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** A request with the same `Idempotency-Key` got 409 `no_space`, and the disk then appeared.

**Cause:** The first attempt's claim counted against the quota, and only `exists` was mapped to `busy`.

**Fix:** Any refusal becomes `busy` while a claim with the request's name and creation tag exists.

**Cost:** One query of all nodes for a refused creation with an idempotency key.

**Test:** `test_tenant_entry_points.py`: `test_repetition_of_a_running_clone_gets_no_final_refusal`.
