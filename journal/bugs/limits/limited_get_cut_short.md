# A get from a limited bucket was cut short when its object was replaced

**Status:** fixed.

**Found by:** model-run testing of buckets.

**Symptom:** With a bandwidth limit or a busy link, gets of replaced objects ended early.

**Cause:** The reader's poll and renewal waited behind all pipelined chunks, for longer than the 4 s that a replaced
blob lives.

**Fix:** An empty `ReadChunk` and `RenewBlob` are renewals in [the exemption of control
requests](limit_expires_live_sessions.md).

**Cost:** A gateway keeps a control connection to the owner during a long transfer.

**Test:** `RequestClassTest.BlobLeasesSkipTheLimit` and `RenewalsBypassAStalledDataConnection`.
