# A `--volume` credential is issued while a 0.3 node is down, and fails once that node returns

**Status:** open.

**Found by:** model-run testing of the fixes in 0.4.0.

**Regression:** it comes from the fix of K32 (fb5f3e2). 53698ab issues no bound credentials, so it was not run.

**Promise:** UPG-3, OWN-9, and the decisions "unknown is not absent" and "refuse an unsafe operation until every node
and gateway is upgraded".

**Trigger:** During a rolling upgrade, the owner n0, which still runs 0.3, crashes. The operator runs `credential create
--volume disk`. n0 returns with 0.3, and is the owner again.

**Expected:** The command is refused, as it is while n0 answers, or the credential works.

**Actual:** Exit 0. The tenant's gateway gets the final error `credential 'tenant' does not cover this volume`, despite
`--retry-timeout`. `status` shows no risk.

**Cause:** `bind_volume_names` (src/cli/credential_command.cpp) calls `require_feature_level`, which skips the nodes
that do not answer. It enables no feature level either, so a 0.3 node can keep or gain a role. That node compares
`disk@ID` with the plain name.

**Repetitions:** 3 of 3 runs of `previous_node_refuses_bound_credential.py` at commit a82759c. It needs root,
`fleet_harness.py` and `FHV_PREVIOUS_BINARY`.

**Control:** With `--control`, the credential uses `--volume-name`: 2 of 2 runs passed.

**Suggested fix (untested):** Refuse `--volume` while a node that is not retired does not answer, unless the fleet has
already enabled `strict_fencing`.

**Fix:** None yet.

**Test:** tests/known_bugs/scripts/previous_node_refuses_bound_credential.py, an expected failure.
