# A node started on the disk of another cluster

**Status:** fixed.

**Found by:** model-run testing of membership changes.

**Symptom:** The other cluster's records stopped gateways, creations and drains.

**Cause:** Only the node name was compared.

**Fix:** A node stores the ids of its root keys, and follows rotations. It starts only if one of them is still in
credential.toml, or a peer knows its id.

**Failed attempts:** A cluster id in credential.toml was rejected, since 0.3.0 refuses a file with an unknown key.

**Cost:** After a whole rotation of a stopped cluster, the first nodes need `--accept-new-keys`. A disk that only 0.3.0 or
earlier has used is not recognized.

**Test:** `test_node_refuses_the_data_directory_of_another_cluster` and
`test_node_accepts_its_data_directory_after_a_rotation` in tests/integration/test_cluster_files.py.
