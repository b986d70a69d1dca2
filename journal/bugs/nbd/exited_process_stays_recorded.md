# An NBD client that had exited stayed recorded as a writer

**Status:** fixed.

**Found by:** model-run testing of the writer records.

**Symptom:** After a read-only `fio` run on a Unix socket, a restore and a deletion were refused until `attachment reset`.
With 1,024 such records, a new client's writes got `EPERM`. No release has this bug.

**Cause:** The gateway watched a process for only 1 s after a connection had ended without `NBD_CMD_DISC`, and not at all
after a failed handshake.

**Fix:** In both cases the gateway watches the process until it exits or reconnects. The lease still ends after 1 s.
Over TCP such a record stays, as documented.

**Cost:** One read of `/proc` every 500 ms for each such process and disk. The record can outlast the exit by that time.

**Test:** `test_exit_after_the_end_of_the_lease_removes_the_record` in `tests/integration/test_nbd_writer_records.py`.
