# The unmount of a deleted tree uncounted a mount of the next one

**Status:** fixed.

**Found by:** model-run testing of NFS.

**Symptom:** A mounted tree was deleted by force and created again. Its client mounted the new tree, and unmounted the stale one.
`volume delete` without `--force` then erased the new tree under its mount.

**Cause:** UMNT names only a path, and the counts of the deleted tree are gone.

**Fix:** A deletion looks for the residual record of a tree of the same name. With one, the owner trusts no unmount. That needs an answer
from one of the nodes that store the earlier deletion.

**Failed attempts:** None.

**Cost:** A tree with a reused name needs `--force` once it has been mounted over NFS. Deleting a tree takes one more scan, which waits
2.5 s for an unresponsive node.

**Test:** `test_unmount_of_a_deleted_tree_does_not_release_the_next_one_of_its_name` in `tests/integration/test_volume_deletion.py`.
