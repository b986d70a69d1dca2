# A deletion misses an idle NFS mount that is not counted

**Status:** fixed.

**Found by:** a model-run review of the fix for [the deletion of mounted trees](delete_ignores_nfs_client.md).

**Symptom:** `volume delete` without `--force` erases a tree whose only client is idle, if that client mounted it before the
upgrade to 0.4, or has sent a UMNT and kept the mount, as a failed `umount` can. Debian 12's `umount.nfs` also sends one for a bind mount.
The client must have changed nothing since.

**Cause:** MNT and UMNT are the only evidence of an idle NFSv3 mount, and the server cannot call its client.

**Fix:** The counts are deleted. The first MNT stores the default export rules, and a deletion without `--force` needs a tree
whose rules are empty or were never stored. Only the operator empties them, and until the deletion that can be undone.

**Failed attempts:** 0.4 counted MNT and UMNT by address, counted an address again at each change, and had special cases for a full
node and a reused name. No count can be right: a client that is idle after its UMNT sends the same bytes as one that has unmounted.
Creating trees unexported was rejected unbuilt, since scripts mount a new tree from loopback without `export set`.

**Cost:** One `fhv export set NAME --none` before deleting a tree that was ever mounted over NFS. UMNT writes nothing, and each NFS
change reads one key less.

**Test:** `test_tree_that_was_mounted_over_nfs_is_kept_until_it_is_unexported` in `tests/integration/test_volume_deletion.py`.
