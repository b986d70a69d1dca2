# Reads of small files were not billed

**Status:** fixed.

**Found by:** model-run testing of the operator's tools.

**Symptom:** 2,048,000 bytes in files of 4 KiB were billed as 0. A read of an offloaded file with small local ranges was billed 4% too high.

**Cause:** The owner counted only attached data. Inline content is in the result, and attached data can overlap what data shards send.

**Fix:** The owner measures the read's reply, also for a snapshot.

**Cost:** See [billing.md](../../decisions/billing.md).

**Test:** `test_mount` and `test_nfs` in `test_tenant_bills.py`.
