# fhv-refresh-disks aborted a guest that had migrated while paused

**Status:** fixed.

**Found by:** model-run testing of NBD.

**Symptom:** QEMU ended with `SIGABRT` on the destination, and the guest's memory was lost.

**Cause:** With `late-block-activate`, which libvirt sets, the block nodes stay inactive until `cont`. The tool accepted the
run state `paused`, and `block_resize` fails an assertion on an inactive node.

**Fix:** The tool refuses a guest that is not running if `query-migrate` reports any migration.

**Failed attempts:** Refusing only the status `completed`, which a later failed migration replaces.

**Cost:** QEMU 7.2 does not report whether a node is active, so a migrated guest that has run and is paused again must be
resumed too.

**Test:** `test_refresh_refuses_a_migrated_guest_until_it_runs`.
