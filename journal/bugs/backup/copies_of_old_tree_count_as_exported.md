# Copies of a tree from 0.3 counted as exported over NFS

**Status:** fixed. A clone that 0.5 has made still needs `fhv export set --none`, since nothing tells it from the original.

**Found by:** model-run testing of backups of stored clusters.

**Symptom:** The standby refused every increment of such a tree with `is exported over NFS`. Its clones refused a restore and a deletion.

**Cause:** The root directory's inode says whether a release that records exports has created the tree, and imports and clones copied it.

**Fix:** An imported tree is recognized by its record of inherited ids, so earlier imports are too. A clone's nodes correct the inode, once all run 0.6.

**Cost:** A field in `PullClaimRequest`. The clone of any tree asks for the fleet's level.

**Test:** `test_copies_of_a_tree_of_release_03_are_not_exported`.
