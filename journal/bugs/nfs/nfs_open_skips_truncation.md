# Linux 6.1's NFS client skips `O_TRUNC` for a name that it has cached as absent

**Status:** a [documented limit](../../../docs/reference/nfs.md#limits-of-nfsv3-and-of-linuxs-client), which no server can remove.

**Found by:** model-run testing of NFS.

**Symptom:** A client finds a name absent, and another client then creates and writes that file. The first client's
`echo new > file` succeeds, but the file keeps the rest of its earlier content, even with `noac,lookupcache=none`. Such an
`open` also fails with `EEXIST` on a symbolic link or a directory, and skips the client's permission check. The owner still
checks each READ and WRITE.

**Cause:** `nfs_neg_need_reval` in Linux's fs/nfs/dir.c does not revalidate a negative entry for `O_CREAT`. The client sends
an UNCHECKED CREATE without a size, which succeeds on an existing file, and assumes that the file is new. Linux's commit
7c6c5249f061, "NFS: add atomic_open for NFSv3 to handle O_TRUNC correctly", addresses this; no kernel with it was tested.

**Fix:** None was found for a server. The call does not carry `O_TRUNC`, so truncating would destroy the data under `>>`.
With `lookupcache=none`, a `stat` before the `open` avoids the bug unless the file is created between the two.

**Failed attempts:** `NFS3ERR_STALE` for an UNCHECKED CREATE of an existing file without a size. Linux 6.1 then repeats the
`open` and truncates, and the script passes. But libnfs's `nfs_create` of an existing file fails with `ESTALE`. According to
the source of `nfs_atomic_open_v23`, later kernels send that call without a lookup, so their `>>` would fail too.

**Cost:** None.

**Test:** `test_nfs_limits.py` in `tests/known_bugs` shows it in a guest.
