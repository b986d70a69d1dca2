# A tree whose root directory excluded others could not be mounted over NFS

**Status:** fixed.

**Found by:** model-run testing of NFS.

**Symptom:** After `chmod 750` of a tree's root, `mount` failed with `EACCES` under the default `root_squash`, so the
tree's own users could not reach it.

**Cause:** MNT applied the export rules by looking up `.`, which needs search permission. `mount` runs as root, which
had become uid 65534.

**Fix:** MNT reads the root's attributes instead. The path of a subdirectory is still searched with the caller's
permissions, since its handle would otherwise bypass a directory that only root may enter.

**Cost:** None.

**Test:** `test_squashed_root_mounts_a_tree_whose_root_it_cannot_search` in `tests/integration/test_nfs.py`.
