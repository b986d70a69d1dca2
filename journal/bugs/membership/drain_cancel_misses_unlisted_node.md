# Cancelling a rack's drain missed an unlisted node

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** With a `cluster.toml` that lacked one of the rack's nodes, `drain --pause` and `--cancel`, the API's
`PATCH` and `DELETE`, `uncordon --rack` and `maintenance --host --end` succeeded without changing that node.

**Cause:** Only the commands that take nodes out of service compared the inventories.

**Fix:** Every change of a rack or a host calls `check_coverage` first.

**Failed attempts:** None.

**Cost:** These commands wait up to 2.5 s longer while a node is unresponsive.

**Test:** `test_changes_of_a_rack_or_host_fail_if_the_inventory_lacks_one_of_its_nodes` in
tests/integration/test_cluster_files.py.
