# An import trusted the records of a stream

**Status:** fixed.

**Found by:** a model-run test that altered streams and recomputed their checksums.

**Symptom:** An inline file of size 2^62 killed its owner and the next one at the first read. A directory cycle kept `find` running, and an object's stored
header name ended the header section of a get. A header with a huge `large_object_bytes` or a tiny `shard_size` made the import create
thousands of shards.

**Cause:** The importer checked only keys and sizes of values, and commands relied on invariants that only commands keep.

**Fix:** An owner validates each inode that it loads, and enters a directory only from its recorded parent. The importer validates each record, the `id_bound`
and the ranges. For a full stream it compares inodes, names, positions and inline data by sums of seeded hashes, which needs no memory per entry.
An increment cannot be checked that way without reading its base, so it relies on the owner's checks. A get sends only the header names that a put stores;
refusing the others at the import would have stopped the backup of a bucket in which an earlier release has stored one.
The estimate is limited to the cluster's capacity, and a shard size below 1 GiB is doubled until about 256 shards suffice.

**Cost:** 16 bytes of the importer's memory per file above 4 KiB, or per inode of an increment. On a loaded machine, three alternating runs with 5,000 small files
took 14 to 23 s to create them (17 to 22 s before), and 52 to 75 ms to import them (60 to 75 ms before).

**Test:** `tests/integration/test_altered_streams.py`.
