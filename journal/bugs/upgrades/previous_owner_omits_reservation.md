# A disk that had a 0.3 owner after its creation or reset was deleted without a reservation

**Status:** fixed.

**Found by:** model-run testing of [an earlier fix](idle_client_predates_upgrade.md).

**Symptom:** A disk was created while the last 0.3 node was stopped, or reset while it ran. That node became the owner,
and a TCP client only read. After the upgrade and a deletion, the client overwrote a write of the next disk of that
name.

**Cause:** An even id and `was_reset` count as proof that every later owner records handshakes. The creator ignored
unresponsive nodes, and a reset checked no node's version.

**Fix:** Both marks now need `require_upgraded_nodes`. Without it the creation or reset still succeeds, and the deletion
reserves the name.

**Failed attempts:** None.

**Cost:** One appended field in `ResetWriters`. The reset of a disk with an odd id queries the nodes, which takes 2.5 s
if one is silent. A tenant may not query them, so its reset sets no mark. Neither mark is set while a node is
unresponsive, unless all nodes were recorded as upgraded.

**Test:** `test_deletion_reserves_the_name_of_a_disk_that_a_previous_node_can_have_owned` in `tests/compatibility`.
