# Usage omits counters, and says that it is complete

**Found by:** a model-run test of the operator's commands.

**Symptom:** With an outdated `cluster.toml`, `tenant usage` listed every disk but only a part of the traffic, with `complete: true`. `fhv audit` omitted events.
The report was also complete while three hosts, which can hold every copy of a counter, were unreachable.

**Cause:** `read_fleet_entries` asked only the nodes of the local file, and the report's flag considered only volumes.

**Fix:** It compares the nodes' inventories while it reads, and then reads from the further nodes. It returns whether the unreachable hosts can hide an entry.

**Cost:** Each read sends two more small requests to every node, concurrently. `complete` is false whenever three hosts are unreachable.

**Test:** `test_usage_and_audit_log_include_nodes_that_the_local_file_lacks` in `tests/integration/test_published_inventory.py`, and
`test_unreachable_holders_of_counters_make_the_report_incomplete` in `tests/integration/test_tenant_usage.py`.
