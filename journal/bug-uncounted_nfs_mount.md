# A deletion misses an idle NFS mount that is not counted

**Status:** open.

**Found by:** a model-run review of the fix for [the deletion of mounted trees](bug-delete_ignores_nfs_client.md).

**Symptom:** `volume delete` without `--force` erases a tree whose only client is idle, if that client mounted it before the
upgrade to 0.4, or has sent a UMNT and kept the mount, as a failed `umount` can. Debian 12's `umount.nfs` also sends one for a bind mount.
The client must have changed nothing since.

**Cause:** MNT and UMNT are the only evidence of an idle NFSv3 mount, and the server cannot call its client.

**Fix:** Partial. A tree whose root an owner before 0.4 has stored lacks `are_mounts_counted`, and is deleted only with `--force`.
So is one that [a full node could not count](bug-full_node_misses_nfs_mount.md). That does not cover an earlier gateway's mount of a later tree. No fix exists for the failed `umount` or the bind mount, whose creation sends nothing. A client that is idle after its UMNT sends the same bytes as one that has unmounted.

**Failed attempts:** A change counts its address again. Counting reads too was rejected unbuilt. UMNT precedes the system call, whose own
calls would leave a count after an ordinary unmount. The only visible refusal is to demand `--force` for every tree that was ever
mounted, which would make that flag routine. An earlier gateway turns MNT into reads, which name no mount.

**Cost:** Deleting a tree of an earlier release needs `--force`.

**Test:** `test_tree_with_uncounted_nfs_mounts_is_deleted_only_by_force` in `tests/compatibility/test_stored_clusters.py`.
For the remainder, `uncounted_nfs_mount.py` in `tests/known_bugs`.
