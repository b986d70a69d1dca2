# Every S3 gateway scanned the whole fleet

**Status:** fixed.

**Found by:** reading the code, after a [run with 4,000 nodes](../../decisions/full-size-run.md) had collapsed.

**Symptom:** A minute after many S3 gateways had started, every node had a connection from each. With 250,000 volumes, each gateway needed about 2 GiB.

**Cause:** To find abandoned data and due lifecycle rules, each gateway read every record of every node, and then asked every bucket.

**Fix:** A holder of hints grants one such scan to all gateways that are due, and the scan returns only buckets.

**Cost:** If the gateway that scanned last stops, the next scan can follow after 90 minutes instead of 60.

**Test:** `ExpiryScan.GatewaysOfALargeFleetShareOneScanThatOmitsDisks`.
