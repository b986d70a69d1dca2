# A TCP reader of a deleted disk continued in the next disk of that name

**Status:** fixed.

**Found by:** model-run testing of the fixes in 0.4.0.

**Symptom:** QEMU read a snapshot, or a disk of a `--read-only` gateway, over TCP. After a gateway restart, the disk was
deleted and its name reused. QEMU reconnected and read another tenant's data.

**Cause:** A read-only export had no record, so the deletion reserved no name.

**Fix:** The handshake stores one record with `is_reader` for each address and gateway. It prevents no command, and only
makes a deletion reserve the name. A disk has at most 64, apart from the limit for writers; a further reader makes one
of them permanent.

**Failed attempts:** None.

**Cost:** One durable write at the handshake and one at the last close. An interrupted backup over TCP makes the reuse
of its disk's name need `attachment reset`. While the disk takes no writes, the reader is served after at most 1 s, and
is unprotected until a retry has stored its record.

**Test:** `test_unclosed_tcp_reader_prevents_only_the_reuse_of_the_disk_name` and `WriterRecordTest.Reader*`.
