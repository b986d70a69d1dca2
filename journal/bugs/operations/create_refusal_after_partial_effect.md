# The creation of several volumes reported a refusal after it had created some

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** `fhv volume create new existing` exited 3, which promises no effect.

**Cause:** The command returned its first failure unchanged.

**Fix:** It uses `make_partial_failure` if any name was created or has an unknown outcome.

**Failed attempts:** None.

**Cost:** Scripts see exit status 1 there. A check in test_clones.py had asserted the former status.

**Test:** `test_creation_of_some_names_fails_and_lists_what_it_created` in tests/integration/test_partial_effects.py.
