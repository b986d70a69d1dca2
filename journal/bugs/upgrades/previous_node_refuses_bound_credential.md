# A `--volume` credential was issued while a 0.3 node was down, and failed once that node returned

**Status:** fixed.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** The command exited 0. When the node returned as the owner, the tenant's gateway got `credential 'tenant'
does not cover this volume`.

**Cause:** `require_feature_level` skips the nodes that do not answer, and a 0.3 node compares `disk@ID` with the plain
name.

**Fix:** `--volume` fails while a node that is not retired does not answer, unless the nodes store that all of them were
seen on 0.4 (`common_node_level`). The first creation in a cluster, an orchestrator and the command itself store that.

**Failed attempts:** None. Enabling `strict_fencing` instead was rejected, since it would lock out the gateways of 0.3.

**Cost:** One appended field. A node that has been down since the upgrade must be started, retired or removed first.

**Test:** tests/compatibility/test_bound_credentials.py.
