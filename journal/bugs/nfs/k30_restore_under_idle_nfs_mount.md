# An idle NFS client's open file corrupted a restored tree

**Status:** fixed.

**Found by:** model-run testing of stock clients.

**Symptom:** A write after the restore stored cached pages of the discarded content, at the discarded size.

**Cause:** An idle NFS client has no lease, and its handles outlived the restore.

**Fix:** A restore stores its sequence in the tree. Handles of regular files carry it, and the owner answers `ESTALE`
for another. Directories stay valid, so mounts recover by lookups. That still discarded an idle mount's writes without a warning, so a restore is
also refused until the export is ended, [like a deletion](uncounted_nfs_mount.md).

**Cost:** Up to two more key lookups per NFS call. In a restored tree, a file's handle is 8 bytes longer, and gateways
before 0.4.0 cannot use regular files.

**Test:** `tests/integration/test_restored_tree_handles.py`.
