# A new volume hides the remaining shards of a lost one of its name

**Status:** open.

**Found by:** model-run testing of [the deletion of lost roots](bug-rootless_shard_outlives_name.md).

**Symptom:** The root's three nodes are dead and retired, but still in the inventory. `fhv volume delete` frees the name and exits 1 with
`shards remain`. If the name is then reused, the command selects the new volume, and the old shards keep their space and stay listed.

**Cause:** The shards' deletion needs an answer from each node of the inventory, and the release of a name only from those that are not retired.

**Fix:** None. The error says to remove the nodes and to repeat the deletion before the name's reuse.

**Failed attempts:** Keeping the name until the shards are deleted. `remove-node` refuses the retired nodes while the name is registered, so
each command waited for the other. Not tried: deleting shards without those answers, since new nodes under the retired names can hold the root.

**Cost:** None.

**Test:** tests/known_bugs/scripts/reused_name_hides_shards.py, as an expected failure.
