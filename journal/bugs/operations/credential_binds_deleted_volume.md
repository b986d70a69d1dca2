# A `--volume` credential was bound to a deleted volume

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** `credential create --volume` exited 0 with the id of a deleted volume, whose name a later volume had.

**Cause:** The only record that answered was outdated. Its state `unknown` was ignored.

**Fix:** The command fails for an `unknown` volume.

**Failed attempts:** None.

**Cost:** No such credential can be issued until the volume's state is known.

**Test:** `test_credential_is_not_bound_to_the_outdated_record_of_a_deleted_volume` in
tests/integration/test_credential_scope.py.
