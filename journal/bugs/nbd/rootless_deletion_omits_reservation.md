# The deletion of a disk's rootless shards reserved no name

**Status:** fixed.

**Found by:** model-run testing of deletions.

**Symptom:** The members of a sharded disk's root, which were also all registrars, returned with empty disks. After
`volume delete`, a TCP client overwrote a write of the next disk of that name.

**Cause:** Only `release_lost_name` reserved the name, and only if the index had an entry. A rebuilt index has none for
shards.

**Fix:** `delete_rootless_shards` reserves the name before it deletes the first shard of a disk.

**Failed attempts:** None.

**Cost:** The name stays reserved if that deletion then fails.

**Test:** `LostRoot.DeletionReservesANameThatHasNoIndexEntry`.
