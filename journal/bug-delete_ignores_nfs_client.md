# A deletion ignored an active NFS client

**Status:** fixed.

**Found by:** model-run testing of the operator's commands.

**Symptom:** `volume delete` without `--force` erased a tree to which an NFS client was writing.

**Cause:** Only a restore checked the lease scope that NFS requests renew.

**Fix:** One check covers both scopes for both commands. NFS requests renew at all members.

**Cost:** A deletion waits up to 6 s after the last NFS request. An idle NFS mount is still not detected.

**Test:** `test_tree_is_kept_while_an_nfs_client_sends_requests`.
