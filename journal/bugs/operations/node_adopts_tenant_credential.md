# A node used a tenant's credential

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** After a tenant's credential.toml replaced its own, a node's requests were refused, and its volumes stopped.

**Cause:** Only its server checked the role at a reload, not its transport.

**Fix:** Every process ignores a credential with a lower role than the one with which it started.

**Cost:** Lowering the role of a gateway needs its restart.

**Test:** `test_node_keeps_its_credential_when_a_tenant_credential_replaces_it` in tests/integration/test_cluster_files.py.
The original case issues a credential for an absent volume, which now needs `--volume-name`.
