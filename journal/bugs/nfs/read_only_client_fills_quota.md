# A read-only NFS client took a tree beyond its quota

**Status:** fixed.

**Found by:** model-run testing of NFS.

**Symptom:** 96,000 refused REMOVE calls left 4.5 MB in an empty tree with a quota of 2 MiB.

**Cause:** The owner stored every result of a mutation for deduplication, also a refusal by the export rules.

**Fix:** Such a refusal stores nothing, and is confirmed like a read. The gateway repeats it for a retransmission. The
stored results of a client that may write can still exceed the quota.

**Cost:** A repeated NFS change takes a round trip to the mirror.

**Test:** `test_refused_changes_allocate_nothing` in `tests/integration/test_nfs_isolation.py`.
