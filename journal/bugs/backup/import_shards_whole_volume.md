# An import or a clone sharded a volume that was kept whole

**Status:** fixed.

**Found by:** model-run testing of backups.

**Symptom:** The copy of a disk of 1 TiB with `--shard-size 0` had 16 shards.

**Cause:** Neither the stream's header nor a client's copy of the configuration had `is_kept_whole`. The latter omitted it for clients that predate shards, which are now refused.

**Fix:** Both have it, and imports and clones inherit it unless `--shard-size` is given.

**Cost:** A key in the header, which 0.5 ignores. A source on a node of 0.5 does not report the property. Copies of a volume that was created with `--owner` stay whole too.

**Test:** `test_copy_of_a_whole_disk_stays_whole`.
