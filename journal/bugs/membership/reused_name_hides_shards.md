# A new volume hides the remaining shards of a lost one of its name

**Status:** fixed.

**Found by:** model-run testing of [the deletion of lost roots](rootless_shard_outlives_name.md).

**Symptom:** The root's three nodes are dead and retired, but still in the inventory. `fhv volume delete` frees the name and exits 1 with
`shards remain`. If the name is then reused, the command selects the new volume, and the old shards keep their space and stay listed.

**Cause:** The shards' deletion needs an answer from each node of the inventory, and the release of a name only from those that are not retired.

**Fix:** The shards' deletion skips a retired name under which no node knows another id, as a drain does. The name is freed only afterwards.

**Failed attempts:** Keeping the name without that change. `remove-node` refuses the retired nodes while the name is registered, so
each command waited for the other.

**Cost:** None.

**Test:** `LostRoot.DeletionLetsItsRetiredNodesLeaveTheInventory`.
