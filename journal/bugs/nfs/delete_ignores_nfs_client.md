# A deletion ignored an NFS client

**Status:** fixed.

**Found by:** model-run testing of the operator's commands.

**Symptom:** `volume delete` without `--force` erased a tree that an NFS client had mounted. An address that no export rule
admits could also block a deletion or a restore, by repeating MNT.

**Cause:** Only a restore checked the lease scope that NFS requests renew, and an idle client sends no requests. The gateway
renewed the lease before the tree had applied its export rules.

**Fix:** One check covers both scopes for both commands, and only admitted calls renew the lease. The tree also counts MNT
and UMNT calls by address, and its owner refuses a deletion while a count is above 0. A change from an
address without a count adds one. Handles contain the volume's id, so a
mount never reaches a later tree of that name. The counts [missed some mounts](uncounted_nfs_mount.md), and 0.5 replaces them.

**Failed attempts:** A lease per connection was rejected unbuilt: Linux closes an idle connection after 5 minutes, and
shares one between its mounts.

**Cost:** MNT and UMNT are replicated writes, and each NFS change reads one more key. A deletion waits up to 6 s after the last NFS request, and needs `--force`
after a client that never sent UMNT.

**Test:** The tests of NFS clients in `tests/integration/test_volume_deletion.py`.
