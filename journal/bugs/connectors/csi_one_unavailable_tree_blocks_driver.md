# Statistics calls for one unavailable tree blocked the CSI driver

**Status:** fixed.

**Found by:** model-run testing of the connectors.

**Symptom:** A healthy disk could not be published until the tree returned.

**Cause:** Each `NodeGetVolumeStats` kept one of 64 threads in `statvfs` for `--retry-timeout`.

**Fix:** One such call runs for each volume, and the others wait 5 s for their turn. The pool can have 4,096 threads, so
many unavailable trees do not exhaust it either.

**Test:** `test_statistics_of_an_unavailable_tree_block_one_thread` in `tests/integration/test_csi.py`.
