# `df` showed an empty tree as nearly full

**Status:** fixed.

**Found by:** model-run testing of everyday commands.

**Symptom:** If a tree's quota exceeded its nodes' free space, `df` showed the difference as used, on a mount and over NFS.

**Cause:** One number served as both the free and the available space, and `df` computes the used space from the free one.

**Fix:** The owner also reports the unused quota for which its nodes lack space. It counts as free, but not as available.

**Test:** `test_quota_beyond_the_free_space_of_the_nodes_is_not_reported_as_used` in `tests/integration/test_nfs.py`.
