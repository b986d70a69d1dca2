# A disk's requests were billed repeatedly

**Status:** fixed.

**Found by:** the test that compares bills with the clients' counts.

**Symptom:** After another client had attached, a write of 1 MiB was billed as 2 MiB. A request across two shards counted twice, and opening a sharded snapshot
once per shard.

**Cause:** A rejected epoch is a successful reply, and each command counted as a request.

**Fix:** A rejected write counts nothing, and only the last command of a request counts it.

**Cost:** See [billing.md](../../decisions/billing.md).

**Test:** `test_disk` in `test_tenant_bills.py`.
