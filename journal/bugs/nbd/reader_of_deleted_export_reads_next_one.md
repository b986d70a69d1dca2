# A local reader of a deleted snapshot or disk continued in the next one of that name

**Status:** fixed. tcp_reader_reads_next_export.md has the case of TCP.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** QEMU read a snapshot, or a disk of a `--read-only` gateway, on a Unix socket. After a gateway restart, a
deletion and a creation, it read another tenant's data without an error.

**Cause:** Only a writable export had a link in `SOCKET.clients`, and a link held no snapshot id.

**Fix:** Every export of a local process has a link, with the id of its snapshot or else of its volume.

**Cost:** The gateway replaces a symbolic link at the start and the end of each reader's connection too.

**Test:** `test_reader_of_a_deleted_export_cannot_read_the_next_one_until_it_closes` in
`tests/integration/test_nbd_writer_records.py`.
