# One NFS client could exhaust the gateway's memory

**Status:** fixed.

**Found by:** model-run testing of NFS.

**Symptom:** Each connection that sent 64 READ calls of 1 MiB and read no reply held 63 MiB.

**Cause:** All limits were per connection, and a READ reserved nothing.

**Fix:** `MemoryBudget` covers records above 2 KiB and the replies to READ and READDIR, until they are sent: 512 MiB in
all, 256 MiB for one address in one tree, and always 4 MiB for each such pair. A call counts towards its connection's 64
until its reply is sent, which bounds the small ones.

**Cost:** A few allocations per call, and one more check of the handle of a large one. Clients that share an address and
a tree share their part.

**Test:** `test_unread_replies_are_bounded_and_delay_no_other_client` in `tests/integration/test_nfs_isolation.py`.
