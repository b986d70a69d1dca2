# A long-running libnbd program got EIO from a recreated volume, or EPERM from a restored one

**Status:** fixed.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** A program wrote a disk on a Unix socket and called `nbd_close`. A deletion or a restore was refused. After
`--force` or `attachment reset`, each new handle of that process failed. No release has this bug.

**Cause:** `nbd_close` sends no `NBD_CMD_DISC`, so the connection counted as interrupted.

**Fix:** The end of a local process's Unix socket is a close if no request is in progress, incomplete or has an unread
reply. Only the client can end such a socket, and it then has nothing to resend.

**Cost:** A proxy on a Unix socket now also closes its client's export by ending an idle connection. docs/reference/block.md
already directed proxies to TCP.

**Test:** `test_idle_socket_that_a_running_process_closes_is_a_close` in `tests/integration/test_nbd_writer_records.py`.
