# A local user of a gateway's host reached every volume

**Status:** fixed.

**Found by:** a review of the documented limits, and model-run testing with stock clients.

**Symptom:** A user without a credential read another user's file of mode 0600 over NFS, and overwrote a disk over
loopback NBD.

**Cause:** Both gateways admitted loopback by default. NBD has no users, and an NFS client states its own uid.

**Fix:** The gateways ask the kernel for the owner of a local client's socket, and admit only root and their own user.
The NFS gateway does that for every address of its machine. `--allow-uid` (NFS) and `--allow` (NBD) admit others. The
users of another machine that an export rule admits are still trusted.

**Cost:** A local proxy, QEMU or libnfs tool that runs as another user needs the option.

**Test:** `test_another_local_user_needs_the_allow_uid_option` in `tests/integration/test_nfs_isolation.py`, and
`test_another_user_on_loopback_needs_the_allow_option` in `tests/integration/test_nbd_isolation.py`.
