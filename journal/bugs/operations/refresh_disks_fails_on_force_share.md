# `fhv-refresh-disks` stopped at a read-only disk with `force-share`

**Status:** fixed.

**Found by:** a model-run review of the fixes in 0.4.0.

**Symptom:** The tool exited 1, skipped the guest's further disks, and left an unused NBD node open. No release has this
bug.

**Cause:** QEMU refuses `blockdev-reopen` for such a raw node.

**Fix:** The tool removes the new node after any failed reopen. It reports this disk as unchanged, and continues.

**Failed attempts:** Repeating `force-share` in the reopen: QEMU 7.2 then answers "Cannot change the option
'force-share'".

**Cost:** Such a disk keeps the `reconnect-delay` with which it was opened.

**Test:** `test_refresh_skips_a_disk_with_force_share_and_leaves_no_new_node` in
`tests/integration/test_refresh_disks.py`.
