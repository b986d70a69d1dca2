# A read-only raw target missed the writes of a writable one

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** The reader got old content after the writer's `fsync`.

**Cause:** The read-only target is a second kernel device, with its own page cache.

**Fix:** Both targets get the writable device, the read-only one through a node that cannot be opened for writing
([csi-read-only-targets.md](../../decisions/csi-read-only-targets.md)). The first fix refused the second pod, which a review against the kubelet's source
showed to be valid use.

**Test:** `test_raw_targets_of_a_host_share_one_verified_device` in `tests/integration/test_csi.py`.
