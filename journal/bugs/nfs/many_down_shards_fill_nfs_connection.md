# Reads of many down data shards filled an NFS connection

**Status:** fixed.

**Found by:** model-run testing of the [count by shard](down_shard_stalls_nfs_client.md), with a larger file.

**Symptom:** With 400 reads of a 64 MiB file whose 2 MiB shards were all down, the gateway answered no further call of the connection, not even for another tree (NFS-10).
Before that count, the other tree was served.

**Cause:** Each shard admitted reads until one of its own had waited for 1 s, or for 5 s on a connection with one tree. Every such period added 64 reads, and four of them
filled the connection's 256 slots. With an 8 MiB file, the test reached 128.

**Fix:** Beyond 64 stalled reads, a shard that has answered none for 1 s gets one read at a time. Beyond 160, no shard gets one. At most 224 then wait, with at most 224 MiB of the client's 256.

**Cost:** In such an outage, reads of a healthy shard can get `NFS3ERR_JUKEBOX`: beyond 64, those that overlap its first read after a pause, and beyond 160, all.

**Test:** `tests/integration/test_nfs_isolation.py`: `test_reads_of_down_shards_block_no_other_call_of_their_tree`.
