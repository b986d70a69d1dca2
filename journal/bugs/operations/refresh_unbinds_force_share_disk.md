# fhv-refresh-disks ends the record and the binding of an open force-share disk

**Status:** fixed.

**Found by:** model-run testing of NBD and the operator's tools.

**Symptom:** After a gateway restart and a run of the tool, an open `force-share` disk was deleted without `--force`, and
the guest read the next disk of that name.

**Cause:** The tool added a connection, failed to reopen the raw node, and closed that connection. The gateway counted it
as the replacement of the interrupted one.

**Fix:** The tool first reopens the raw node with its current child, and opens no connection if that fails.

**Failed attempts:** None.

**Cost:** One more `blockdev-reopen` for each disk.

**Test:** `test_refresh_keeps_the_writer_record_of_a_disconnected_disk_with_force_share`.
