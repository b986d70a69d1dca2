# A rotation skipped a running node with a new address

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** `credential rotate` took its steps with only a warning, although a node was running at another address
without the previous file.

**Cause:** A node that did not answer the command counted as stopped.

**Fix:** The other nodes probe it, and the step fails if one reaches it. Unlike a comparison of addresses, this also
covers a firewall, and allows inventories that name one node by different addresses.

**Failed attempts:** None.

**Cost:** `credential rotate` and `cluster check` take up to a second longer while a node is unresponsive.

**Test:** `test_rotation_fails_for_a_running_node_with_a_stale_address` in tests/integration/test_cluster_files.py.
