# The API's refusals named a remedy that the API lacked

**Status:** fixed.

**Found by:** a model-run review of the fixes in 0.4.0.

**Symptom:** A restore through the API got 409 until someone ran `fhv attachment reset` on the command line. No release
has this bug.

**Cause:** The command had no route.

**Fix:** `POST /api/v1/volumes/NAME/attachment/reset`.

**Cost:** None.

**Test:** `test_provisioning_uses_every_described_operation` in `tests/integration/test_api_description.py`.
