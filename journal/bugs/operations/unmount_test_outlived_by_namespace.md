# Another test's mount namespace kept an unmounted tree alive

**Status:** fixed. The fault was in the test.

**Found by:** a sanitizer run of `.ci/run`.

**Symptom:** `test_stopping_a_mount_unmounts_it_and_releases_its_locks` timed out while it waited for `fhv mount` to exit after `umount`.

**Cause:** `store_test` enters a private mount namespace, which copies every mount that exists at its start. The kernel ends a FUSE
connection only with its last mount. An `unshare --mount` before the `umount` reproduces the timeout.

**Fix:** The test also removes the mountpoint, which detaches those copies. It then passes with that `unshare`.

**Cost:** None. The assertion and its timeout are unchanged.

**Test:** The same.
