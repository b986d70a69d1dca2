# Bills omitted the writes in flight at a failover

**Status:** fixed.

**Found by:** a test of usage with frozen owners.

**Symptom:** Of 600 writes at three freezes, 165 were counted.

**Cause:** The former owner counted at its reply, and the successor answered the resends as repetitions.

**Fix:** The owner that logs a write counts it at its commit, or once a later generation has kept it.

**Cost:** See [billing.md](../../decisions/billing.md).

**Test:** `ReplacedOwner`, and `test_writes_in_flight_at_a_failover_count_once`.
