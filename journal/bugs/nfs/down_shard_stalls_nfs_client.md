# Readers of a down data shard stopped all calls of their NFS client

**Status:** fixed.

**Found by:** model-run testing of sharded trees with a Linux guest.

**Symptom:** While 20 processes read files of a down shard, the same client's small writes, which need only the root, stalled.

**Cause:** A connection counted its waiting calls by tree. Once 16 reads had waited for 1 s, it refused every call of that tree.

**Fix:** After the root's reply, a read counts for its data shard, and only further reads of a stalled shard are refused. The reads of all shards count towards
the 16, since several down shards could otherwise fill the connection's 64 slots with fewer each.

**Cost:** On a connection with one tree, reads of a shard that has answered none for 5 s now get `NFS3ERR_JUKEBOX` instead of waiting in the socket.

**Test:** `tests/integration/test_nfs_isolation.py`: `test_reads_of_down_shards_block_no_other_call_of_their_tree`.
