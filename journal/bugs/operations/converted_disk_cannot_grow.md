# A converted disk could not grow

**Status:** fixed.

**Found by:** model-run testing of the manual's recipes and the package with stock clients.

**Symptom:** After the documented conversion to shards, the old volume could not be deleted, and `fhv-refresh-disks`
skipped the new one and exited 0.

**Cause:** The procedure left the old NBD node connected, and mirrored to an NBD node without a raw node. The tool
silently omitted every NBD node that was not below a writable raw node.

**Fix:** The procedure adds a raw node and deletes both old nodes; QEMU refuses that deletion if the mirror job has
failed. The tool also reconnects read-only disks, and exits 1 with the names of the NBD nodes that it has skipped.

**Cost:** A guest with a LUKS or qcow2 disk on NBD now gives exit status 1, after its raw disks are refreshed.

**Test:** `test_disk_that_was_converted_without_libvirt_grows` in tests/integration/test_libvirt.py, and
`test_refresh_reconnects_a_read_only_disk_and_names_a_skipped_one` in test_refresh_disks.py.
