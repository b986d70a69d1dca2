# An NBD handshake consumed a sharded disk's IOPS limit

**Status:** fixed.

**Found by:** model-run testing of disks.

**Symptom:** One handshake stalled a disk of 1,024 shards with a limit of 100 IOPS for 9.5 s.

**Cause:** The `Describe` to each shard was charged as a tenant's read.

**Fix:** `Describe` and the attachment commands are not charged; see [the exemption of control
requests](limit_expires_live_sessions.md).

**Cost:** None beyond that of the exemption.

**Test:** `RequestClassTest.HandshakeConsumesNoLimit`.
