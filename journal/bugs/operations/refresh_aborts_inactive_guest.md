# fhv-refresh-disks aborts a QEMU whose disks are inactive

**Status:** fixed.

**Found by:** model-run testing of NBD and the operator's tools.

**Symptom:** On the destination of an unfinished migration, the tool ended QEMU with `SIGABRT`.

**Cause:** `block_resize` fails an assertion on an inactive node. The source's nodes are inactive after a migration too.

**Fix:** The tool refuses the run states `inmigrate`, `finish-migrate` and `postmigrate`. It checks once, so it must not
run on a source whose migration is about to complete.

**Failed attempts:** None.

**Cost:** None.

**Test:** `test_refresh_refuses_the_destination_of_an_unfinished_migration`.
