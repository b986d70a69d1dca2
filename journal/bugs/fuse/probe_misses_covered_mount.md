# The probe found its mount by path

**Status:** fixed.

**Found by:** a model-run review of the [probe](../../decisions/file-attribute-probe.md).

**Symptom:** After `umount -l`, or a mount over the mount point, open files missed another client's truncation: an asynchronous
`RWF_APPEND` left a hole. The probe also ran on the other file system.

**Cause:** `open_by_handle_at` takes its file system from a directory, which the probe reached through the mount point.

**Fix:** The probe checks the device number first. If that differs, or the kernel denies the handle, it opens the file through
`/proc/TID/fd` of the waiting caller, or of up to 7 threads that have opened the file. If none of them has an inspectable descriptor,
there is [no probe](stale_attributes_without_probe.md).

**Failed attempts:** None. Keeping a descriptor of the root was rejected, since `umount` would fail with `EBUSY`.

**Cost:** Such a probe calls `statx` on those threads' descriptors until it finds the file.

**Test:** The three tests `*_probes_through_*` in `tests/integration/test_file_attribute_refresh.py`.
