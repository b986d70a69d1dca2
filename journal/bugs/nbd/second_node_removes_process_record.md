# After a gateway restart, closing one of two connections removed a process's record

**Status:** fixed.

**Found by:** model-run testing of the writer records.

**Symptom:** A QEMU had two nodes for one export. After a gateway restart, one reconnected and closed. A restore or a deletion
then succeeded, and the other node wrote to the restored disk, or to the next volume of that name.

**Cause:** The gateway counted a process's connections only in memory, and one new connection replaced all interrupted ones.

**Fix:** The link in `SOCKET.clients` holds the count of unclosed connections, and a new connection replaces only one. NBD does
not identify a reconnection, so a node that is first opened while another is disconnected still counts as its replacement.

**Cost:** The gateway replaces a symbolic link at the start and the end of each connection on a Unix socket.

**Test:** `test_record_lasts_until_each_connection_from_before_a_restart_is_closed` in
`tests/integration/test_nbd_writer_records.py`.
