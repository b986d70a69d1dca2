# Over NFS, `O_TRUNC` failed on another user's empty, writable file

**Status:** fixed.

**Found by:** model-run testing of NFS.

**Symptom:** With Linux 6.1's client, `echo text > file` failed with `EPERM` if the file was empty, had mode 0666 and
belonged to another user. It worked on a file of one byte.

**Cause:** Linux omits an unchanged size from SETATTR, which then only sets the modification time to the server's.
`check_time_changes` applied the rule of `utimensat`: another user must set both times to the current time.

**Fix:** For NFS, write access suffices for that SETATTR. An explicit time still needs the owner, and a FUSE mount keeps
the local rule.

**Cost:** The server cannot distinguish that call from `touch -m`, so it admits that too from a user with write access.

**Test:** `test_write_access_permits_setting_only_the_modify_time_to_the_server_time` in `tests/integration/test_nfs.py`.
