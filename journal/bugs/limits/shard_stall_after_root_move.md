# A move of a limited disk's root stalled another shard

**Status:** fixed.

**Found by:** model-run testing of disks.

**Symptom:** After the root of a disk with 80 shards had moved, one write to another shard took 31 s.

**Cause:** A failed report switched the shard to its share of the limit, which multiplied its debt by 80. No request ran
during the debt, so no further report restored the rate.

**Fix:** A lower rate no longer extends the wait that a request has already incurred, and a shard keeps reporting while
it waits at the rate of its share.

**Cost:** Reports without requests while the root does not answer, with a backoff of up to 10 s.

**Test:** `RequestClassTest.ShardRegainsTheWholeLimitOnceTheRootAnswers`.
