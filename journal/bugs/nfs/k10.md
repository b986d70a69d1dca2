# Linux's NFS client reads stale pages of a file that it has open for writing

**Status:** a [documented limit](../../../docs/reference/nfs.md#limits-of-nfsv3-and-of-linuxs-client), which no server can remove.

**Found by:** a review of the documented limits.

**Symptom:** Even with `noac`, a buffered read misses another client's write while this client has the file open for
writing.

**Cause:** `nfs_update_inode` in Linux's fs/nfs/inode.c takes a changed attribute for a race with its own writeback if
`nfs_file_has_buffered_writers` holds. For the change attribute and for the size alike, it then does not invalidate the
pages.

**Fix:** None was found for a server. No attribute reaches the invalidation, NFSv3 has no callback, and it has no open
that the gateway could refuse. `O_DIRECT` and `fhv mount` are not affected.

**Cost:** None.

**Test:** `test_nfs_limits.py` in `tests/known_bugs` shows it in a guest.
