# A bucket's first request ignored the retry timeout

**Status:** fixed.

**Found by:** CI, in `test_no_request_fails_through_a_restart_of_every_node`.

**Symptom:** During a restart of all nodes, one put got 503 at once, despite `--retry-timeout 60s`.

**Cause:** The timeout covered I/O only. That gateway thread had not located the bucket yet, and it tried that once.

**Fix:** The S3 gateway repeats a lookup that fails with `unreachable`, with backoff, until the timeout.

**Failed attempts:** None.

**Cost:** A request for a bucket whose nodes stay unreachable gets its 503 only at the timeout. `fhv key` waits likewise.

**Test:** `GatewayFault.FirstRequestWaitsForAnOutageOfAllNodes`.
