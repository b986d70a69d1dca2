# Busy shards of a limited disk starved its root

**Status:** fixed.

**Found by:** model-run testing of disks.

**Symptom:** While three further shards were written, reads of the root, handshakes and `attachment take` got no answer.

**Cause:** A further shard waits only for the debt as of its own report, so with two busy shards the shared bucket is
always in debt. The root waited for all of it.

**Fix:** The root waits for the debt as of its own last request. Attachment commands do not wait at all; see [the
exemption of control requests](limit_expires_live_sessions.md).

**Cost:** The root, like every shard, can be one request ahead of the limit.

**Test:** `RequestClassTest.BusyShardsDoNotStarveTheRoot`.
