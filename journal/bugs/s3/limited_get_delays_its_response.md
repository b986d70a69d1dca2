# On a node with little space, a limited get sent nothing until all its data was read

**Status:** fixed.

**Found by:** model-run testing of the fix for [gets that were cut short](get_cut_short.md).

**Symptom:** With under 8 GiB free and a bandwidth limit, a get of 1 to 5 MiB sent no header until its last chunk was admitted. The client's read timeout expired.

**Cause:** The gateway waited for a selection that fits into its pipeline without a time limit, although it had stored a lease after a second.

**Fix:** After that second it stores the lease and starts the response, as for a larger selection.

**Test:** `test_limited_get_starts_its_response_on_a_node_with_little_space`.
