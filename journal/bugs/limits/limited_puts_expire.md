# Concurrent puts to a limited bucket lost their leases

**Status:** fixed.

**Found by:** model-run testing of buckets.

**Symptom:** With a limit of 1 MiB/s, 16 concurrent puts of 8 MiB all failed with 503.

**Cause:** `RenewBlob` waited for the limit behind 80 chunks, beyond the lease of 60 s. The renewals also ended with the
last chunk, although the publication waits in the same queue.

**Fix:** `RenewBlob` is a renewal in [the exemption of control requests](limit_expires_live_sessions.md), and a
writer renews until it has published.

**Failed attempts:** With the exemption alone, one of the 16 puts still failed.

**Cost:** None beyond that of the exemption.

**Test:** `RequestClassTest.BlobLeasesSkipTheLimit` and `PutKeepsItsLeaseWhileItsPublicationWaitsForTheLimit`.
