# A full node did not count an NFS mount

**Status:** fixed.

**Found by:** a model-run review of the fix for [the deletion of mounted trees](../nfs/delete_ignores_nfs_client.md).

**Symptom:** A client mounted a tree while a copy's file system was full, and its reserve was exhausted or the tree had about 25 mounting addresses.
`volume delete` without `--force` later erased the tree
under that idle mount.

**Cause:** MNT ignored `ENOSPC` from `CountNfsMount`, so that a full node would serve reads.

**Fix:** The gateway then records that a mount is uncounted, and such a tree is deleted only with `--force`. That record is exempt from
the space check. A tree stores it once, so repeated mounts cannot consume the reserve. Since 0.5, [the first export rules](../nfs/uncounted_nfs_mount.md) are that record.

**Failed attempts:** None. Refusing the mount was rejected, since it would keep new clients from reading.

**Cost:** One appended field and one key. That tree needs `--force` for good.

**Test:** `test_tree_that_was_mounted_on_a_full_node_is_exported` in `tests/integration/test_volume_deletion.py`, and
`DerivedRequestIdTest.OnlyTheFirstExportIsStoredOnceTheReserveIsExhausted`.
