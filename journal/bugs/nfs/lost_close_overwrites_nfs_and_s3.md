# A closed NFS or S3 connection overwrote a later write

**Status:** fixed, except behind a proxy.

**Found by:** trying [NBD's fault](../../decisions/closed-connections.md) on the other gateways.

**Symptom:** A client sends a WRITE or a PUT and closes, the network drops its FIN, and another client's write is acknowledged. The
old write then replaced it, in 6 of 6 cases over NFS, HTTP and HTTPS.

**Cause:** The gateways took a socket without a FIN for open.

**Fix:** Both use NBD's proof: a base is valid once the client has acknowledged a later byte.

- S3 keeps its bases for the whole connection, so each response proves one for the next request. The probes are the bytes of
  `HTTP/1.1 `. CreateBucket, DeleteBucket and AbortMultipartUpload always probe, since the owner finds no overlap for them.
- NFS has two probes, the first bytes of the next record mark. So a first refusal already reserves the range. If that reply then
  exceeds 64 KiB, a reply that no call awaits completes the mark. Without a byte left, the gateway closes the connection.

**Failed attempts:** Rejected unbuilt: a probe for every PUT, which adds a round trip to the client to each. NFS replies in two
fragments would give four probes, but simple clients and proxies do not parse them. A single byte meets the delayed ACK of 40 ms, which
`nconnect` would pay for most files.

**Cost:** Median milliseconds of 300 writes of 3 bytes from Python, in three alternating runs at a load average near 280. The new
build was compiled with `-O1`.

| writer | NFS 0.4.0 | now | S3 0.4.0 | now |
|---|---|---|---|---|
| One connection | 1.0, 1.0, 2.2 | 1.1, 0.9, 1.7 | 2.1, 2.4, 2.2 | 1.6, 1.9, 2.0 |
| Two connections in turn, on the same data | 0.9, 0.8, 1.4 | 2.2, 1.6, 1.9 | 1.0, 1.9, 2.2 | 2.0, 2.7, 4.0 |
| A new connection each time | 1.4, 1.2, 1.6 | 1.8, 2.0, 1.9 | 1.4, 2.0, 1.6 | 2.3, 2.4, 5.2 |

**Test:** `tests/integration/test_lost_close.py`.
