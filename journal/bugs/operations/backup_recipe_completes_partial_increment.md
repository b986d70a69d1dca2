# The NBD backup recipe completed a partial increment

**Status:** fixed.

**Found by:** model-run testing of the manual's recipes and the package with stock clients.

**Symptom:** After a gateway restart or a move, the recipe exited 0 with a valid qcow2 image that had the previous day's
data in some ranges.

**Cause:** The commands were not chained, so `qemu-img rebase -u` ran after `qemu-io` had failed. The test ran them
under `bash -e`, which hid that.

**Fix:** Every step is chained, without a pipe, and each image is synced and then gets its name from a final `mv`. The
original script times its restart by the final name, so the new test is the evidence.

**Cost:** None.

**Test:** `test_nbd_recipe_leaves_no_image_if_the_gateway_fails_during_the_increment` in
tests/integration/test_backup_runbook.py, in a shell without options.
