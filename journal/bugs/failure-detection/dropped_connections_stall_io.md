# Silently dropped connections stalled I/O for 25 s

**Symptom.** After a firewall lost its state, requests waited until the kernel ended their connections, although new connections worked.

**Cause.** The nodes answered echo requests, so nothing counted as failed, and only `TCP_USER_TIMEOUT` closed a connection.

**Fix.** A second after an unanswered request, the caller reads `TCP_INFO`. If retransmissions are pending, it opens one bare connection.
If that succeeds within 250 ms and the next retransmission is lost too, it closes the old one (`rpc/path_check.cpp`). A shorter
`TCP_USER_TIMEOUT` would also close the connections of a congested link, and add their handshakes to it. Bulk connections are not checked.

**Test.** `tests/fault/test_dropped_connections.py` takes 4.6 s in all. With 0.4.0 its write fails after 20 s.
