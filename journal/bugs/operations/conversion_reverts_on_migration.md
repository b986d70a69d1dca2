# A migration returned a converted guest to its old disk

**Status:** fixed.

**Found by:** model-run testing of the manual's recipes and the package with stock clients.

**Symptom:** After the documented conversion to shards, `virsh migrate --live` exited 0 and the guest ran on the old
volume.

**Cause:** The procedure switched the disk with monitor commands, which libvirt does not see, and a migration uses
libvirt's live definition.

**Fix:** Under libvirt the procedure is `virsh blockcopy --pivot`, which updates the live and the persistent definition.
The original script sends the commands that the manual now gives only for plain QEMU to a libvirt guest, and stops when
QEMU refuses one. Its control is the new procedure, and passes.

**Cost:** None.

**Test:** `test_conversion_with_libvirt_updates_the_definition_that_a_migration_uses` in
tests/integration/test_libvirt.py runs the manual's commands.
