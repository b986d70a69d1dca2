# A failed deletion freed an erased root's name and stranded a shard

**Status:** fixed.

**Found by:** model-run review of the placements that the `ShardedDisk` fixture skipped.

**Symptom:** The root's three disks were erased, and two of them were also members of a shard. `fhv volume delete` freed the name, and failed
with `node n2 has id ..., not ...`. The shard stayed `unknown`, and after the name's reuse the command selected only the new volume.

**Cause:** A shard with one member cannot decide its deletion until the others are retired, which the error did not say. The name was freed first.

**Fix:** The shards are deleted before the name is freed, and the error gives the `fhv node retire` command.

**Failed attempts:** Keeping the name [while retired nodes are unreachable](reused_name_hides_shards.md).

**Cost:** The name is unavailable until the erased members are retired.

**Test:** `LostRoot` in tests/unit/fleet/sharded_disk_test.cpp.
