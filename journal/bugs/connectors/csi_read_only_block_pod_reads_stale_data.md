# A read-only raw target missed the writes of a writable one

**Status:** fixed.

**Found by:** model-run testing of the connectors, with QEMU guests.

**Symptom:** The reader got old content after the writer's `fsync`.

**Cause:** The read-only target is a second kernel device, with its own page cache.

**Fix:** The driver refuses a raw target while the volume's other device has one, with the status that CSI specifies for
a second publication with other arguments. Binding the writable device was rejected, since a read-only bind mount does
not prevent writes to a device. A loop device has its own cache too, and invalidating a cache skips the pages that are
being read or are mapped.

**Cost:** Pods that share a raw disk on a host need the same `readOnly`.

**Test:** `test_raw_targets_of_a_host_share_one_verified_device` in `tests/integration/test_csi.py`.
